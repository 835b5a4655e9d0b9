"""Reconnects a connection of psycopg 3. As in psycopg's own calls, the exception of a signal handler ends each wait."""

from __future__ import annotations

import contextlib
import os
import socket
import time
from select import POLLIN, POLLOUT, poll  # gevent's poll would let a second greenlet enter the same reset
from typing import Any

# The values of PQstatus, PQresetPoll and PQresultStatus.
_CONNECTION_OK, _CONNECTION_BAD = 0, 1
_POLLING_FAILED, _POLLING_READING, _POLLING_WRITING, _POLLING_OK = range(4)
_TUPLES_OK = 2
# libpq applies connect_timeout only in its blocking calls. These are psycopg's bounds.
_MIN_TIMEOUT_SECONDS, _DEFAULT_TIMEOUT_SECONDS = 2, 130
# After a failure, libpq may connect again with another kind of encryption.
_MAX_ABORT_STEP_COUNT = 16


def disconnect_descriptor(descriptor: int) -> None:
    """Replace a socket with one whose peer has closed, without its owner's knowledge."""
    near_end, far_end = socket.socketpair()
    with near_end, far_end:
        os.dup2(near_end.fileno(), descriptor, inheritable=False)


def _wait_for_socket(pgconn: Any, event: int, deadline: float | None = None) -> bool:
    """Return False at deadline."""
    poller = poll()
    poller.register(pgconn.socket, event)
    return bool(poller.poll(None if deadline is None else max(deadline - time.monotonic(), 0) * 1000))


def _connect(pgconn: Any) -> str | None:
    """Return the message of a failure."""
    seconds = int(float(next(option.val for option in pgconn.info if option.keyword == b"connect_timeout") or 0))
    deadline = time.monotonic() + (max(seconds, _MIN_TIMEOUT_SECONDS) if seconds > 0 else _DEFAULT_TIMEOUT_SECONDS)
    pgconn.reset_start()
    state = _POLLING_FAILED if pgconn.status == _CONNECTION_BAD else _POLLING_WRITING
    while state not in (_POLLING_OK, _POLLING_FAILED):
        if not _wait_for_socket(pgconn, POLLIN if state == _POLLING_READING else POLLOUT, deadline):
            return "connection timeout expired"
        state = pgconn.reset_poll()
    return None if state == _POLLING_OK else str(pgconn.error_message, errors="replace")


def _execute(pgconn: Any, sql: bytes) -> str | None:
    """Return a message unless the last statement gives rows. A pooler answers only once it has a server connection."""
    pgconn.send_query(sql)
    last_result = None
    while True:
        while pgconn.is_busy():
            _wait_for_socket(pgconn, POLLIN)
            pgconn.consume_input()
        if (result := pgconn.get_result()) is None:
            has_rows = last_result is not None and last_result.status == _TUPLES_OK
            return None if has_rows else str(pgconn.error_message, errors="replace")
        last_result = result


def _abort(pgconn: Any, error_class: type[Exception]) -> None:
    """Leave the connection broken, so that no rollback at the end of a block waits for the server again."""
    for _ in range(_MAX_ABORT_STEP_COUNT):
        if pgconn.status != _CONNECTION_BAD:
            with contextlib.suppress(error_class):
                disconnect_descriptor(pgconn.socket)
                (pgconn.consume_input if pgconn.status == _CONNECTION_OK else pgconn.reset_poll)()


def reset_connection(pgconn: Any, setup_sql: bytes, error_class: type[Exception]) -> None:
    """Open a new session and run setup_sql, or raise error_class."""
    try:
        if (message := _connect(pgconn)) is not None or (message := _execute(pgconn, setup_sql)) is not None:
            raise error_class(message)
    except BaseException:
        _abort(pgconn, error_class)
        raise
