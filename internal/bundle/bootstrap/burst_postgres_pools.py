"""Finds the PostgreSQL connections whose parameters, such as the password, come from a callback of the function's."""

from __future__ import annotations

import time
from collections.abc import Iterator
from typing import Any

from burst_patches import find_library_objects

_POOL_FILL_TIMEOUT_SECONDS, _POLL_INTERVAL_SECONDS = 10, 0.01


def _list_of_sqlalchemy() -> Iterator[Any]:
    for record in find_library_objects("sqlalchemy.pool.base", "_ConnectionRecord"):
        pool = record._ConnectionRecord__pool
        has_creator = getattr(pool._creator, "__module__", None) != "sqlalchemy.engine.create"
        if has_creator or pool._dialect.dispatch.do_connect:
            yield record.dbapi_connection if hasattr(record, "dbapi_connection") else record.connection


def _list_of_psycopg_pool() -> Iterator[Any]:
    for pool in find_library_objects("psycopg_pool", "ConnectionPool"):
        # A pool opens its first connections in threads. Its method wait would close it at a timeout.
        deadline = time.monotonic() + _POOL_FILL_TIMEOUT_SECONDS
        while not pool.closed and len(pool._pool) < pool._nconns and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
        has_own_connect = not pool.connection_class.connect.__module__.startswith("psycopg.")
        if has_own_connect or callable(pool.conninfo) or callable(pool.kwargs):
            for connection in find_library_objects("psycopg", "Connection"):
                if connection in list(pool._pool) or getattr(connection, "_pool", None) is pool:
                    yield connection


def _list_of_django() -> Iterator[Any]:
    for wrapper in find_library_objects("django.db.backends.postgresql.base", "DatabaseWrapper"):
        methods = wrapper.connect, wrapper.get_connection_params, wrapper.get_new_connection
        if not all(method.__module__.startswith("django.") for method in methods):
            yield wrapper.connection


def find_connections_with_callback() -> set[int]:
    """Return their ids. An unknown version of a library raises AttributeError."""
    return set(map(id, [*_list_of_psycopg_pool(), *_list_of_sqlalchemy(), *_list_of_django()]))
