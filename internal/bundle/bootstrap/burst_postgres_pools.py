"""Finds the libraries that have opened PostgreSQL connections for the function, and would open the next ones."""

from __future__ import annotations

import functools
import time
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from burst_patches import find_library_objects

_POOL_FILL_TIMEOUT_SECONDS, _POLL_INTERVAL_SECONDS = 10, 0.01


class Owner(NamedTuple):
    """How a library holds one connection."""

    has_callback: bool = False  # the function's code supplies the parameters of each new connection
    discard: Callable[[], object] | None = None  # makes a pool close its idle connection, and open another on demand


def _discard_from_sqlalchemy_pool(queue: Any, record: Any) -> None:
    with queue.mutex:
        if record in queue.queue:
            record.close()


def _list_sqlalchemy_owners() -> Iterator[tuple[Any, Owner]]:
    for record in find_library_objects("sqlalchemy.pool.base", "_ConnectionRecord"):
        pool = record._ConnectionRecord__pool
        has_creator = getattr(pool._creator, "__module__", None) != "sqlalchemy.engine.create"
        connection = record.dbapi_connection if hasattr(record, "dbapi_connection") else record.connection
        # A creator may return the same connection again.
        is_replaceable = not has_creator and type(pool).__name__ == "QueuePool" and record in pool._pool.queue
        discard = functools.partial(_discard_from_sqlalchemy_pool, pool._pool, record) if is_replaceable else None
        yield connection, Owner(has_creator or bool(pool._dialect.dispatch.do_connect), discard)


def _discard_from_psycopg_pool(pool: Any, connection: Any) -> None:
    with pool._lock:
        if connection in pool._pool:
            pool._pool.remove(connection)
            pool._nconns -= 1
            connection._pool = None
            connection.close()


def _list_psycopg_pool_owners() -> Iterator[tuple[Any, Owner]]:
    for pool in find_library_objects("psycopg_pool", "ConnectionPool"):
        # A pool opens its first connections in threads. Its method wait would close it at a timeout.
        deadline = time.monotonic() + _POOL_FILL_TIMEOUT_SECONDS
        while not pool.closed and len(pool._pool) < pool._nconns and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
        has_own_connect = not pool.connection_class.connect.__module__.startswith("psycopg.")
        has_callback = has_own_connect or callable(pool.conninfo) or callable(pool.kwargs)
        for connection in find_library_objects("psycopg", "Connection"):
            discard = functools.partial(_discard_from_psycopg_pool, pool, connection)
            if connection in list(pool._pool):
                yield connection, Owner(has_callback, discard)
            elif getattr(connection, "_pool", None) is pool:
                yield connection, Owner(has_callback)


def _list_django_owners() -> Iterator[tuple[Any, Owner]]:
    for wrapper in find_library_objects("django.db.backends.postgresql.base", "DatabaseWrapper"):
        methods = wrapper.connect, wrapper.get_connection_params, wrapper.get_new_connection
        if not all(method.__module__.startswith("django.") for method in methods):
            yield wrapper.connection, Owner(has_callback=True)


def find_owners() -> dict[int, Owner]:
    """Return the owners by the id of their connections. An unknown version of a library raises AttributeError."""
    owners = [*_list_psycopg_pool_owners(), *_list_sqlalchemy_owners(), *_list_django_owners()]
    return {id(connection): owner for connection, owner in owners}
