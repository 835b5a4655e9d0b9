"""Holds seats in Redis, as a FastAPI application that takes function URL events."""

import asyncio
import os
from typing import Any

from fastapi import FastAPI, HTTPException
from pydantic import BaseModel
from redis.asyncio import Redis

app = FastAPI()
redis = Redis.from_url(os.environ["REDIS_URL"], decode_responses=True)
loop = asyncio.new_event_loop()


class HoldRequest(BaseModel):
    order: str


class Hold(BaseModel):
    seat: int
    cents: int


@app.post("/seats/{seat}/hold")
async def hold_seat(seat: int, request: HoldRequest) -> Hold:
    async with redis.pipeline() as transaction:
        _, holder = await transaction.hsetnx("holders", seat, request.order).hget("holders", seat).execute()
    if os.environ.get("CONNECT_PER_CALL") == "true":
        await redis.connection_pool.disconnect(inuse_connections=False)
    if holder != request.order:
        raise HTTPException(409, f"seat {seat} is held by another order")
    return Hold(seat=seat, cents=2500 + 125 * (seat % 80))


async def serve_event(event: dict[str, Any]) -> dict[str, Any]:
    """Passes a function URL event through the ASGI application."""
    scope = {
        "type": "http",
        "method": event["requestContext"]["http"]["method"],
        "path": event["rawPath"],
        "query_string": event["rawQueryString"].encode(),
        "headers": [(name.encode(), value.encode()) for name, value in event["headers"].items()],
    }
    messages = []

    async def receive_message() -> dict[str, Any]:
        return {"type": "http.request", "body": event["body"].encode()}

    async def send_message(message: Any) -> None:
        messages.append(message)

    await app(scope, receive_message, send_message)
    return {"statusCode": messages[0]["status"], "body": b"".join(part["body"] for part in messages[1:]).decode()}


def handler(event: dict[str, Any], context: Any) -> dict[str, Any]:
    return loop.run_until_complete(serve_event(event))
