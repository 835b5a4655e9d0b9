"""Closes the idle connections of clients that open another one at their next request.

Any connection that stays open is a barrier, so an unknown version of a library costs only the full snapshot.
"""

from __future__ import annotations

import contextlib
import re
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

import burst_barriers
from burst_patches import find_library_objects, observe_calls

# These Redis commands change the state of the connection that the pool happens to choose.
_REDIS_SESSION_COMMAND = re.compile(
    r"(AUTH|HELLO|MULTI|READONLY|SELECT|[PS]?SUBSCRIBE|WATCH|CLIENT (NO-\w+|REPLY|SETNAME|TRACKING))\b", re.IGNORECASE
)

_stateful_redis_pools: list[object] = []


def _record_socket(connection: Any, *_args: object) -> None:
    burst_barriers.socket_sites[connection.fileno()] = burst_barriers.describe_call_site()
    burst_barriers.wait_if_reported()


def _track_sockets(socket: ModuleType) -> None:
    for name in ("connect", "connect_ex"):
        observe_calls(socket.socket, name, _record_socket)


def _record_redis_command(client: Any, *args: object) -> None:
    words = [word[:32].decode("latin-1") if isinstance(word, bytes) else str(word)[:32] for word in args[:2]]
    if _REDIS_SESSION_COMMAND.match(" ".join(words)) and client.connection_pool not in _stateful_redis_pools:
        _stateful_redis_pools.append(client.connection_pool)


def _close_urllib3_pool(pool: Any) -> None:
    with pool.pool.mutex:
        for connection in filter(None, pool.pool.queue):
            connection.close()


def _close_http_connection(connection: Any) -> None:
    response = connection._HTTPConnection__response
    is_idle = connection._HTTPConnection__state == "Idle" and response is not None and response.isclosed()
    has_switched_protocols = is_idle and response.status < 200
    if is_idle and not has_switched_protocols and connection.auto_open and len(sys._current_frames()) == 1:
        connection.close()


def _close_httpcore_pool(pool: Any) -> None:
    with getattr(pool, "_optional_thread_lock", None) or pool._pool_lock:
        for connection in () if pool._requests else pool.connections:
            if connection.is_idle():
                connection.close()


def _close_redis_pool(pool: Any) -> None:
    if pool not in _stateful_redis_pools:
        is_blocking = hasattr(pool, "pool")
        with pool.pool.mutex if is_blocking else pool._lock:
            for connection in filter(None, pool.pool.queue if is_blocking else pool._available_connections):
                connection.disconnect()


def _close_redis_client(client: Any) -> None:
    """Only a client with single_connection_client has its own connection."""
    if client.connection and client.connection_pool not in _stateful_redis_pools and len(sys._current_frames()) == 1:
        client.connection.disconnect()


_CLOSERS: tuple[tuple[str, str, Callable[[Any], None]], ...] = (
    ("urllib3.connectionpool", "HTTPConnectionPool", _close_urllib3_pool),
    ("http.client", "HTTPConnection", _close_http_connection),
    ("httpcore", "ConnectionPool", _close_httpcore_pool),
    ("redis.connection", "ConnectionPool", _close_redis_pool),
    ("redis.client", "Redis", _close_redis_client),
)

TRACKERS: dict[str, Callable[[ModuleType], None]] = {
    "socket": _track_sockets,
    "redis.client": lambda module: observe_calls(module.Redis, "execute_command", _record_redis_command),
}


def close_idle_connections() -> None:
    """Close the connections that have no request in progress and no session state."""
    for module_name, class_name, close in _CLOSERS:
        for owner in find_library_objects(module_name, class_name):
            with contextlib.suppress(AttributeError):
                close(owner)
