"""Hold seats in Redis, keyed by invocation ID.

A host that dies after the hold and before the result forces a rerun with the
same invocation ID. The rerun finds its own ID on the seats and succeeds, so a
customer is neither refused nor given two holds.

    burst deploy seat-hold-redis examples/seat-hold-redis --runtime python --handler app.handler \\
        --env REDIS_ADDRESS=127.0.0.1:6379 --allow-egress 127.0.0.1:6379
    burst invoke seat-hold-redis --id order-1 --data '{"show": "gala", "seats": ["A1", "A2"]}'

Event:
    show     the performance
    seats    the seats to hold: all of them or none
    work_ms  time to keep working after the hold, as a call to a pricing service would
"""

import json
import os
import socket
import time
from typing import Any

HOLD_SECONDS = 600
REDIS_TIMEOUT_SECONDS = 5
REDIS_HOST, _, REDIS_PORT = os.environ["REDIS_ADDRESS"].rpartition(":")
# Resolving the name now also loads the resolver into the snapshot.
REDIS_ENDPOINT = socket.getaddrinfo(REDIS_HOST.strip("[]"), REDIS_PORT, type=socket.SOCK_STREAM)[0]
REDIS_FAMILY, REDIS_ADDRESS = REDIS_ENDPOINT[0], REDIS_ENDPOINT[4]

# Returns the 1-based index of a seat that another invocation holds, or 0.
HOLD_SCRIPT = """
for index, key in ipairs(KEYS) do
  local holder = redis.call("GET", key)
  if holder and holder ~= ARGV[1] then return index end
end
for _, key in ipairs(KEYS) do
  redis.call("SET", key, ARGV[1], "NX", "EX", ARGV[2])
end
return 0
"""


class RedisError(Exception):
    """Redis answered with something other than an integer."""


def call_redis(*arguments: object) -> int:
    """Run one command whose reply is an integer, on a new connection.

    This keeps the example free of dependencies. A real function would vendor redis-py.
    """
    fields = [str(argument).encode() for argument in arguments]
    request = b"*%d\r\n" % len(fields) + b"".join(b"$%d\r\n%b\r\n" % (len(field), field) for field in fields)
    with socket.socket(REDIS_FAMILY) as connection, connection.makefile("rb") as replies:
        connection.settimeout(REDIS_TIMEOUT_SECONDS)
        connection.connect(REDIS_ADDRESS)
        connection.sendall(request)
        reply = replies.readline()
    if not reply.startswith(b":"):
        raise RedisError(f"{arguments[0]} returned {reply!r}")
    return int(reply[1:])


def handler(event: dict[str, Any], context: Any) -> dict[str, Any]:
    """Hold the event's seats, or name one that is taken."""
    seats = event["seats"]
    if not isinstance(seats, list) or not seats:
        raise ValueError(f"seats must be a non-empty list, not {seats!r}")
    keys = ["seat:" + json.dumps([event["show"], seat]) for seat in seats]
    taken_index = call_redis("EVAL", HOLD_SCRIPT, len(keys), *keys, context.aws_request_id, HOLD_SECONDS)
    if taken_index:
        return {"held": False, "taken": seats[taken_index - 1]}
    time.sleep(event.get("work_ms", 0) / 1000)
    return {"held": True, "hold_id": context.aws_request_id}
