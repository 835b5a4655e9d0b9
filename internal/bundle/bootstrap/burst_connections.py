"""Closes the idle connections of clients that open another one at their next request.

Any connection that stays open is a barrier, so an unknown version of a library costs only the full snapshot.
"""

from __future__ import annotations

import contextlib
import re
import sys
import weakref
from collections.abc import Callable
from types import FrameType, ModuleType
from typing import Any

import burst_barriers
from burst_patches import find_library_objects, observe_attribute, observe_calls

_REDIS_COMMAND = re.compile(rb"\*\d+\r\n\$\d+\r\n(?:client\r\n\$\d+\r\n)?([\w-]+)\r\n", re.IGNORECASE)
_REDIS_SESSION_COMMAND = re.compile(rb"auth|hello|no-\w+|readonly|reply|select|setname|[ps]?subscribe|tracking")


class _IdentitySet:
    """A weak set that also holds instances of a subclass with __eq__, which may be unhashable or equal each other."""

    def __init__(self) -> None:
        self._members: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    def __bool__(self) -> bool:
        return bool(self._members)

    def __contains__(self, member: object) -> bool:
        return id(member) in self._members

    def add(self, member: object) -> None:
        self._members[id(member)] = member

    def discard(self, member: object) -> None:
        self._members.pop(id(member), None)


# The connections of redis-py that have session state, and those in a transaction.
_stateful_connections = _IdentitySet()
_transactions = _IdentitySet()
# The connections of http.client whose socket the function has accessed, and those that the deploy has closed.
_exposed_http_connections = _IdentitySet()
_closed_http_connections = _IdentitySet()


def _record_socket(connection: Any, *_args: object) -> None:
    burst_barriers.socket_sites[connection.fileno()] = burst_barriers.describe_call_site()
    burst_barriers.wait_if_reported()


def _track_sockets(socket: ModuleType) -> None:
    for name in ("connect", "connect_ex"):
        observe_calls(socket.socket, name, _record_socket)


def _observe_http_socket(connection: Any, frame: FrameType) -> None:
    """A new socket would lack what initialization has done to this one. A copy that reads it must find it open."""
    if not burst_barriers.is_tracking and not _closed_http_connections:
        return
    package = frame.f_globals.get("__name__", "").partition(".")[0]
    is_external = package not in ("http", "httplib2", "urllib3") and frame.f_code.co_name not in ("connect", "close")
    if connection in _closed_http_connections:
        _closed_http_connections.discard(connection)
        if is_external:
            connection.connect()
    elif is_external and burst_barriers.is_tracking:
        _exposed_http_connections.add(connection)


def _track_http_client(module: ModuleType) -> None:
    observe_attribute(module.HTTPConnection, "sock", _observe_http_socket)


def _record_redis_write(connection: Any, chunks: Any = (), *_args: object) -> None:
    """Every command passes through here. A new connection repeats those of the handshake."""
    text = b"".join(chunks) if isinstance(chunks, (list, tuple)) else b""
    for command in map(bytes.lower, _REDIS_COMMAND.findall(text)):
        if command in (b"multi", b"watch"):
            _transactions.add(connection)
        elif command in (b"discard", b"exec", b"unwatch"):
            _transactions.discard(connection)
        elif _REDIS_SESSION_COMMAND.fullmatch(command) and not any(
            frame.f_code.co_name in ("connect", "connect_check_health") and "/redis/" in frame.f_code.co_filename
            for frame in burst_barriers.iterate_frames()
        ):
            _stateful_connections.add(connection)


def _track_redis(module: ModuleType) -> None:
    observe_calls(getattr(module, "AbstractConnection", module.Connection), "send_packed_command", _record_redis_write)


def _close_redis_connection(connection: Any) -> None:
    if connection and connection not in _stateful_connections and connection not in _transactions:
        connection.disconnect()


def _close_urllib3_pool(pool: Any) -> None:
    with pool.pool.mutex:
        for connection in filter(None, pool.pool.queue):
            connection.close()


def _close_http_connection(connection: Any) -> None:
    response = connection._HTTPConnection__response
    is_idle = connection._HTTPConnection__state == "Idle" and response is not None and response.isclosed()
    has_switched_protocols = is_idle and response.status < 200
    is_replaceable = (
        connection.auto_open and connection not in _exposed_http_connections and vars(connection).get("sock")
    )
    if is_idle and not has_switched_protocols and is_replaceable and len(sys._current_frames()) == 1:
        connection.close()
        _closed_http_connections.add(connection)


def _close_httpcore_pool(pool: Any) -> None:
    with getattr(pool, "_optional_thread_lock", None) or pool._pool_lock:
        for connection in () if pool._requests else pool.connections:
            if connection.is_idle():
                connection.close()


def _close_redis_pool(pool: Any) -> None:
    is_blocking = hasattr(pool, "pool")
    with pool.pool.mutex if is_blocking else pool._lock:
        for connection in pool.pool.queue if is_blocking else pool._available_connections:
            _close_redis_connection(connection)


def _close_redis_client(client: Any) -> None:
    """Only a client with single_connection_client has its own connection."""
    if len(sys._current_frames()) == 1:
        _close_redis_connection(client.connection)


def _close_asyncio_redis_pool(pool: Any) -> None:
    """Closing needs the event loop, which may run only if that runs none of the function's tasks."""
    for connection in pool._available_connections:
        loop = connection._writer and connection._writer._loop
        is_stateless = connection not in _stateful_connections and connection not in _transactions
        if (
            loop
            and is_stateless
            and not (loop.is_running() or loop.is_closed() or sys.modules["asyncio"].all_tasks(loop))
        ):
            loop.run_until_complete(connection.disconnect())


_CLOSERS: tuple[tuple[str, str, Callable[[Any], None]], ...] = (
    ("urllib3.connectionpool", "HTTPConnectionPool", _close_urllib3_pool),
    ("http.client", "HTTPConnection", _close_http_connection),
    ("httpcore", "ConnectionPool", _close_httpcore_pool),
    ("redis.connection", "ConnectionPool", _close_redis_pool),
    ("redis.asyncio.connection", "ConnectionPool", _close_asyncio_redis_pool),
    ("redis.client", "Redis", _close_redis_client),
)

TRACKERS: dict[str, Callable[[ModuleType], None]] = {
    "http.client": _track_http_client,
    "socket": _track_sockets,
    "redis.asyncio.connection": _track_redis,
    "redis.connection": _track_redis,
}


def close_idle_connections() -> None:
    """Close the connections that have no request in progress and no session state."""
    for module_name, class_name, close in _CLOSERS:
        for owner in find_library_objects(module_name, class_name):
            with contextlib.suppress(AttributeError):
                close(owner)
