"""A FastAPI application whose start-up follows the import."""

import contextlib
import random
from collections.abc import AsyncIterator

import fastapi
import fastapi.responses


@contextlib.asynccontextmanager
async def start(application: fastapi.FastAPI) -> AsyncIterator[None]:
    application.state.verb = "served"
    yield


app = fastapi.FastAPI(lifespan=start)


@app.post("/events", response_class=fastapi.responses.PlainTextResponse)
def handle_event(event: dict) -> str:
    return f"{app.state.verb} {event} {random.random()}"
