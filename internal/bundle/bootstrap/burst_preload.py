"""Runs in a sandbox's main process before sitecustomize and any other code of the function.

A provided script has no bootstrap, so this module also renews its generators around its first poll.
"""

from __future__ import annotations

import os
import select
import socket
import sys
from collections.abc import Callable
from typing import Any

import burst_barriers
import burst_fork
import burst_snapshot
from burst_client import INVOCATION_NEXT, RESTORE_NEXT, Client, connect

_POLL_PREFIXES = tuple(request.partition(b"HTTP/")[0] for request in (INVOCATION_NEXT, RESTORE_NEXT))


def _is_poll(data: object) -> bool:
    return isinstance(data, (bytes, bytearray, memoryview)) and bytes(data[:64]).startswith(_POLL_PREFIXES)


def _send_first_poll(connection: socket.socket, request: bytes) -> None:
    """Return once the reply is readable, which is in a copy."""
    with connect() as own_connection:
        client = Client(own_connection)
        fork_hooks = burst_fork.begin_fork()
        restore_steps = [*burst_snapshot.prepare_snapshot(client), *fork_hooks]
    connection.sendall(request)
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    poller.poll()
    try:
        for step in restore_steps:
            step()
    except Exception:  # the script must not take it for an error of its poll
        sys.excepthook(*sys.exc_info())
        os._exit(1)


def _watch_for_poll(name: str) -> None:
    original: Callable[..., Any] = getattr(socket.socket, name)

    def send(connection: socket.socket, data: Any, *args: int) -> Any:
        # A wrapper may run the bootstrap, which prepares the snapshot itself, under another name.
        if not burst_barriers.is_tracking or not _is_poll(data) or not bytes(data).endswith(b"\r\n\r\n"):
            return original(connection, data, *args)
        _send_first_poll(connection, bytes(data))
        return len(data) if name == "send" else None

    setattr(socket.socket, name, send)


if burst_barriers.is_tracking:
    burst_snapshot.start_tracking()
if burst_barriers.is_tracking and "BURST_PORT" in os.environ:
    import burst_server

    burst_server.watch_for_listening()
elif burst_barriers.is_tracking and sys.argv[0] != os.path.join(os.path.dirname(__file__), "bootstrap.py"):
    _watch_for_poll("send")
    _watch_for_poll("sendall")
if burst_barriers.MODE == "early":
    import burst_logging  # noqa: F401 (its import reads the clock)

    burst_barriers.set_clock_observation(True)
