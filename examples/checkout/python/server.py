"""Serves `seats` or `tickets` with Lambda's Invoke API and no platform, on the listening socket in descriptor 3."""

import asyncio
import importlib
import json
import socket
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

import uvicorn

function = importlib.import_module(sys.argv[1])
# boto3 keeps 10 connections, so more threads would open one for each call.
event_executor = ThreadPoolExecutor(10)


async def serve_invocation(scope: dict[str, Any], receive_message: Any, send_message: Any) -> None:
    payload, message = b"", {"more_body": True}
    while message.get("more_body"):
        message = await receive_message()
        payload += message["body"]
    if (b"x-amz-invocation-type", b"Event") in scope["headers"]:
        context = SimpleNamespace(aws_request_id=str(uuid.uuid4()))
        asyncio.get_running_loop().run_in_executor(event_executor, function.handler, json.loads(payload), context)
        status, body = 202, b""
    else:
        status, body = 200, json.dumps(await function.serve_event(json.loads(payload))).encode()
    headers = [(b"content-length", str(len(body)).encode())]
    await send_message({"type": "http.response.start", "status": status, "headers": headers})
    await send_message({"type": "http.response.body", "body": body})


config = uvicorn.Config(serve_invocation, lifespan="off", log_level="warning", timeout_keep_alive=3600)
uvicorn.Server(config).run(sockets=[socket.socket(fileno=3)])
