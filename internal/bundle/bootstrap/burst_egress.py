"""Keeps the snapshot from interrupting a request of another thread: it ends before, or begins in each copy."""

from __future__ import annotations

import sys
from _thread import allocate_lock, get_ident  # gevent replaces these and socket
from collections.abc import Callable
from socket import socket
from typing import Any

from burst_client import Client, format_post

# A blocked thread may hold a lock that a fork hook needs.
_BLOCK_TIMEOUT_SECONDS = 2


def wait_for_requests(client: Client) -> list[Callable[[], object]]:
    """Return the functions that each copy must call.

    It must precede prepare_snapshot, because the threads may create random generators meanwhile.
    """
    _request_wait(client)
    if len(sys._current_frames()) == 1:
        return []
    unblock_new_sockets = _block_new_sockets()
    _request_wait(client)  # a thread may just have connected
    return [unblock_new_sockets]


def _request_wait(client: Client) -> None:
    client.send(format_post(b"/init/egress", b""))
    client.receive_reply()


def _is_in_event_loop() -> bool:
    get_running_loop = getattr(sys.modules.get("asyncio"), "_get_running_loop", None)
    return get_running_loop is not None and get_running_loop() is not None


def _block_new_sockets() -> Callable[[], None]:
    """Block other threads that create a socket, except event loops, which pause_event_loops needs."""
    socket_class: Any = socket
    original = socket_class.__init__
    own_thread_id = get_ident()
    restore_lock = allocate_lock()
    restore_lock.acquire()

    def initialize_after_restore(
        self: object, family: int = -1, type: int = -1, proto: int = -1, fileno: int | None = None
    ) -> None:
        must_block = fileno is None and get_ident() != own_thread_id and not _is_in_event_loop()
        if must_block and restore_lock.acquire(timeout=_BLOCK_TIMEOUT_SECONDS):
            restore_lock.release()
        original(self, family, type, proto, fileno)

    def unblock_new_sockets() -> None:
        if socket_class.__init__ is initialize_after_restore:
            socket_class.__init__ = original
        restore_lock.release()

    socket_class.__init__ = initialize_after_restore
    return unblock_new_sockets
