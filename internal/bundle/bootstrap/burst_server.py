"""Takes the snapshot of an HTTP server, which has no bootstrap, when the host has seen it listen.

The host's reply raises a signal, so the main thread takes the snapshot in whatever event loop or call it waits.
"""

from __future__ import annotations

import fcntl
import gc
import os
import signal
import socket
import sys
import traceback

import burst_fork
import burst_snapshot
import snapshot_restore_py
from burst_client import RESTORE_NEXT, Client, connect, format_post

_LISTENING_POLL = b"GET /2018-06-01/runtime/server/listening HTTP/1.1\r\n\r\n"
_SIGNAL = signal.SIGRTMAX - 3


def _take_snapshot(connection: socket.socket) -> None:
    """Return in each copy, which gets no request until then."""
    for command in (fcntl.F_SETFL, fcntl.F_SETOWN, fcntl.F_SETSIG):
        fcntl.fcntl(connection, command, 0)
    client = Client(connection)
    client.receive_reply()
    asyncio = sys.modules.get("asyncio")
    loop = asyncio and asyncio._get_running_loop()
    for hook, args, kwargs in snapshot_restore_py.get_before_snapshot()[::-1]:
        hook(*args, **kwargs)
    fork_hooks = burst_fork.begin_fork()
    restore_steps = [*burst_snapshot.prepare_snapshot(client), *fork_hooks]
    gc.freeze()  # a collection would copy the whole heap into each sandbox
    client.send(RESTORE_NEXT)
    client.receive_reply()
    if asyncio and loop:  # before Python 3.12, asyncio forgets it when the process ID changes
        asyncio._set_running_loop(loop)
    for step in restore_steps:
        step()
    for hook, args, kwargs in snapshot_restore_py.get_after_restore():
        hook(*args, **kwargs)
    client.send(format_post(b"/server/ready", b""))
    client.receive_reply()


def watch_for_listening() -> None:
    """Open the connection by which the host recognizes this preload."""
    connection = connect()

    def handle_reply(_number: int, _frame: object) -> None:
        signal.signal(_SIGNAL, signal.SIG_IGN)
        try:
            with connection:
                _take_snapshot(connection)
        except Exception:  # the server must not take it for an error of the interrupted call
            traceback.print_exc()
            os._exit(1)

    signal.signal(_SIGNAL, handle_reply)
    fcntl.fcntl(connection, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(connection, fcntl.F_SETSIG, _SIGNAL)
    fcntl.fcntl(connection, fcntl.F_SETFL, os.O_ASYNC)
    connection.sendall(_LISTENING_POLL)
