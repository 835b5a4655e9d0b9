"""Closes the idle connections of psycopg and psycopg2, if a new one is known to be equivalent. Any other is a barrier.

The server tells whether a session has state. The connection object stays, with its adapters and options, and its
first use in a copy reconnects and restores the session's settings.
"""

from __future__ import annotations

import contextlib
import functools
import json
import os
import re
import sys
import weakref
from _thread import RLock
from collections.abc import Callable
from types import FrameType, ModuleType
from typing import Any

import burst_barriers
from burst_patches import find_library_objects, observe_attribute, observe_calls, set_type_attribute
from burst_postgres_pools import find_connections_with_callback
from burst_psycopg_reset import disconnect_descriptor, reset_connection

# The values of PQstatus, PQtransactionStatus and PQresultStatus.
_CONNECTION_OK, _IDLE, _IN_TRANSACTION, _TUPLES_OK = 0, 0, 2, 2
_DEFAULT_PORT, _MAX_MESSAGE_BYTES = 5432, 256
# The wrappers see every statement of these versions.
_KNOWN_VERSIONS = {"psycopg": ("3.1.", "3.2.", "3.3."), "psycopg2": ("2.9.",)}
_PSYCOPG_STATEMENT_METHODS = ("_convert_query", "_start_copy_gen")
_PSYCOPG_CONNECTION_METHODS = ("_check_connection_ok", "fileno", "wait")
_PSYCOPG2_STATEMENT_METHODS = ("callproc", "copy_expert", "copy_from", "copy_to", "execute", "executemany")
_PSYCOPG2_CONNECTION_METHODS = (
    *("cursor", "fileno", "get_backend_pid", "lobject", "poll", "reset", "commit", "rollback"),
    *("set_client_encoding", "set_isolation_level", "set_session", "tpc_begin", "tpc_commit", "tpc_rollback"),
)
# With autocommit, psycopg2 makes a setting for each of these attributes.
_PSYCOPG2_SETTING_NAMES = {
    "deferrable": "default_transaction_deferrable",
    "isolation_level": "default_transaction_isolation",
    "readonly": "default_transaction_read_only",
}
_PSYCOPG2_SESSION_ATTRIBUTES = ("autocommit", *_PSYCOPG2_SETTING_NAMES)

_sessions: weakref.WeakKeyDictionary[Any, _Session] = weakref.WeakKeyDictionary()
_closed_ports: list[int] = []
_tracked_drivers: set[str] = set()
_observed_cursor_classes: set[type] = set()


@functools.cache
def _read_rules() -> dict[str, Any]:
    with open(os.path.join(os.path.dirname(__file__), "postgres.json"), encoding="utf-8") as file:
        return {name: "".join(parts) for name, parts in json.load(file).items()}


@functools.cache
def _load_libpq(path: str) -> Any:
    """Return the libpq that the shared object at path links to."""
    from ctypes import CDLL, c_char_p, c_void_p

    libpq = CDLL(path)
    libpq.PQexec.restype = type("Result", (c_void_p,), {})  # ctypes converts no subclass to an int
    libpq.PQgetCancel.restype = libpq.PQexec.restype
    libpq.PQgetvalue.restype = libpq.PQerrorMessage.restype = libpq.PQpass.restype = libpq.PQport.restype = c_char_p
    return libpq


class _Session:
    """What is known about one connection."""

    def __init__(self, connection: Any) -> None:
        self.get_connection = weakref.ref(connection)
        self.location = burst_barriers.describe_call_site()
        self.lock = RLock()
        self.has_hidden_state = False  # state that the server does not list
        self.has_only_queries = True  # in the current transaction
        self.words: set[str] = set()  # by which its statements may have run stored code
        self.setting_names: set[str] = set()  # that its statements may have set
        self.setup_sql: bytes | None = None  # while it is suspended
        self.cancel_handle: object = None  # a PGcancel, once it has been resumed

    def record_statement(self, text: str) -> None:
        self.has_hidden_state |= bool(re.search(_read_rules()["hidden_state_pattern"], text, re.IGNORECASE))
        self.words.update(map("".join, re.findall(_read_rules()["word_pattern"], text.lower())))
        self.setting_names.update(re.findall(_read_rules()["setting_pattern"], text.lower()))
        self.has_only_queries &= bool(re.fullmatch(r"(?i)\s*(copy|select|show|table|values|with)\b[^;]*;?\s*", text))

    def _get_handle(self) -> tuple[Any, Any]:
        """Return libpq and the PGconn pointer."""
        from ctypes import c_void_p

        connection: Any = self.get_connection()
        if not hasattr(connection, "pgconn"):
            return _load_libpq(sys.modules["psycopg2._psycopg"].__file__), c_void_p(connection.pgconn_ptr)
        module = sys.modules[type(connection.pgconn).__module__]
        is_compiled = sys.modules["psycopg.pq"].__impl__ != "python"
        path = module.__file__ if is_compiled else sys.modules["psycopg.pq._pq_ctypes"].pq._name
        return _load_libpq(path), c_void_p(connection.pgconn.pgconn_ptr)

    def _query_row(self, sql: bytes) -> list[bytes]:
        """Return no values if sql fails or has no rows."""
        libpq, handle = self._get_handle()
        result = libpq.PQexec(handle, sql)
        has_row = libpq.PQresultStatus(result) == _TUPLES_OK and libpq.PQntuples(result) > 0
        row = [libpq.PQgetvalue(result, 0, index) for index in range(libpq.PQnfields(result))] if has_row else []
        libpq.PQclear(result)
        return row

    def suspend(self) -> bool:
        """Close the socket without libpq's knowledge and return True, unless it is a barrier."""
        libpq, handle = self._get_handle()
        status, rules = libpq.PQtransactionStatus(handle), _read_rules()
        # The drivers begin a transaction before any query. Until it writes or locks, it holds nothing.
        is_idle = status == _IDLE or (status == _IN_TRANSACTION and self.has_only_queries)
        has_token = re.search(rules["token_pattern"].encode(), libpq.PQpass(handle) or b"")
        if not is_idle or self.has_hidden_state or has_token:
            return False
        if not (row := self._query_row(rules["setup_query"].encode())) or self.words.intersection(json.loads(row[1])):
            return False
        if any(map(self.setting_names.isdisjoint, json.loads(row[2]))):
            return False
        setup_sql = row[0]
        if status == _IN_TRANSACTION:
            if not (row := self._query_row(rules["begin_query"].encode())):
                return False
            connection: Any = self.get_connection()
            is_read_only = connection.read_only if hasattr(connection, "pgconn") else connection.readonly
            begin_sql = row[0] + {None: b"", True: b" read only", False: b" read write"}[is_read_only]
            setup_sql = b"begin; %b; commit; %b; select 1" % (setup_sql, begin_sql)
        port = int(libpq.PQport(handle) or _DEFAULT_PORT)
        disconnect_descriptor(libpq.PQsocket(handle))
        self.setup_sql = setup_sql
        _closed_ports.append(port)
        return True

    def resume(self) -> None:
        """Reconnect if the session is suspended, or raise the driver's OperationalError."""
        connection: Any = self.get_connection()
        with self.lock:
            if self.setup_sql is None or connection is None or not self._get_handle()[1]:
                return
            libpq, handle = self._get_handle()
            if hasattr(connection, "pgconn"):
                reset_connection(connection.pgconn, self.setup_sql, connection.OperationalError)
            else:  # psycopg2's own calls block too
                libpq.PQreset(handle)
                if libpq.PQstatus(handle) != _CONNECTION_OK or not self._query_row(self.setup_sql):
                    raise connection.OperationalError(libpq.PQerrorMessage(handle).decode(errors="replace"))
            libpq.PQsetnonblocking(handle, hasattr(connection, "pgconn"))
            self.setup_sql, self.cancel_handle = None, libpq.PQgetCancel(handle)
            for name in (*_PSYCOPG_CONNECTION_METHODS, "close") if hasattr(connection, "pgconn") else ():
                vars(connection).pop(name, None)

    def cancel(self) -> None:
        """Cancel the statement of a resumed session, or raise the driver's OperationalError."""
        from ctypes import create_string_buffer

        connection: Any = self.get_connection()
        message = create_string_buffer(_MAX_MESSAGE_BYTES)
        if not self._get_handle()[0].PQcancel(self.cancel_handle, message, len(message)):
            raise connection.OperationalError(message.value.decode(errors="replace"))


def _get_session(connection: Any) -> _Session:
    return _sessions.get(connection) or _sessions.setdefault(connection, _Session(connection))


def _record_statement(cursor: Any, statement: Any = None, *_args: object, is_call: bool = False) -> None:
    if burst_barriers.is_tracking:
        session = _get_session(cursor.connection)
        if hasattr(statement, "as_string"):
            statement = statement.as_string(cursor)
        session.has_only_queries |= cursor.connection.info.transaction_status == _IDLE
        session.has_hidden_state |= not isinstance(statement, (str, bytes))
        text = statement.decode("latin-1") if isinstance(statement, bytes) else str(statement)
        session.record_statement(text + "(" * is_call)


def _list_subclasses(owner: type) -> set[type]:
    return {owner}.union(*map(_list_subclasses, owner.__subclasses__()))


def _observe_pgconn(connection: Any, frame: FrameType) -> None:
    """With libpq's own connection, the function can send statements that no wrapper sees."""
    package = frame.f_globals.get("__name__", "").partition(".")[0]
    if package not in ("psycopg", "psycopg_pool", __name__):
        if burst_barriers.is_tracking:
            _get_session(connection).has_hidden_state = True
        elif session := _sessions.get(connection):
            session.resume()


def _wrap_backend_pid(info_class: type) -> None:
    original = vars(info_class)["backend_pid"]

    def get_backend_pid(info: Any) -> object:
        for connection, session in list(_sessions.items()):  # psycopg2's info does not expose its connection
            is_candidate = session.setup_sql is not None and isinstance(connection.info, info_class)
            if is_candidate and original.__get__(connection.info) == original.__get__(info):
                session.resume()
        return original.__get__(info)

    set_type_attribute(info_class, "backend_pid", property(get_backend_pid))


def _observe_attempts(parameters: dict[str, object]) -> None:
    """libpq learns only the attempt that has succeeded, so PQreset would not try another host, or accept a primary."""
    names = {"host": "PGHOST", "hostaddr": "PGHOSTADDR"}
    has_several_hosts = any("," in str(parameters.get(name) or os.getenv(variable)) for name, variable in names.items())
    server_type = parameters.get("target_session_attrs") or os.getenv("PGTARGETSESSIONATTRS")
    if has_several_hosts or server_type == "prefer-standby":
        _tracked_drivers.discard("psycopg")


def _track_psycopg(psycopg: ModuleType) -> None:
    if hasattr(psycopg.connection, "conninfo_attempts"):  # from 3.1.13
        observe_calls(psycopg.connection, "conninfo_attempts", _observe_attempts)
    (base_cursor,) = psycopg.Cursor.__bases__
    for cursor_class in _list_subclasses(base_cursor):
        for name in vars(cursor_class).keys() & _PSYCOPG_STATEMENT_METHODS:
            observe_calls(cursor_class, name, _record_statement)
    _observed_cursor_classes.update(_list_subclasses(base_cursor))
    observe_attribute(psycopg.BaseConnection, "pgconn", _observe_pgconn)
    _wrap_backend_pid(psycopg.ConnectionInfo)
    _tracked_drivers.add("psycopg")


def _suspend_psycopg(connection: Any) -> None:
    """Every operation on the socket passes through wait, and some first through _check_connection_ok."""
    session, prepared, close = _get_session(connection), connection._prepared, connection.close
    methods = {name: getattr(connection, name) for name in _PSYCOPG_CONNECTION_METHODS}
    for cursor_class in set().union(*map(_list_subclasses, _observed_cursor_classes)) - _observed_cursor_classes:
        session.has_hidden_state |= not vars(cursor_class).keys().isdisjoint(_PSYCOPG_STATEMENT_METHODS)

    def resume_and_call(method: Callable[..., object], /, *args: object, **kwargs: object) -> object:
        session.resume()
        return method(*args, **kwargs)

    def close_with_lock() -> None:
        with session.lock:  # a pool's thread must not free the connection while it reconnects
            session.setup_sql = None
            close()

    if not connection.closed and not connection._num_transactions and connection.lock.acquire(blocking=False):
        try:
            if session.suspend():
                prepared._names.clear()
                connection.close = close_with_lock
                for name, method in methods.items():
                    setattr(connection, name, functools.partial(resume_and_call, method))
        finally:
            connection.lock.release()


def _wrap_psycopg2_method(original: Callable[..., object]) -> Callable[..., object]:
    """The wrapper records statements during initialization, and reconnects in a copy."""
    name = original.__name__
    has_statement = name in _PSYCOPG2_STATEMENT_METHODS

    @functools.wraps(original)
    def call(self: Any, *args: object, **kwargs: object) -> object:
        connection = self.connection if has_statement else self
        session = _get_session(connection) if burst_barriers.is_tracking else _sessions.get(connection)
        if session is None:
            return original(self, *args, **kwargs)
        with session.lock:
            session.resume()
            if has_statement:
                _record_statement(self, *args, is_call=name == "callproc")
            return original(self, *args, **kwargs)

    return call


def _replace_psycopg2_cancel(owner: type) -> None:
    """psycopg2 keeps the key that cancels the statements of a connection's first session."""
    original = vars(owner)["cancel"]

    @functools.wraps(original)
    def cancel(self: Any) -> None:
        session = _sessions.get(self)
        if session is None or session.cancel_handle is None or self.closed:
            original(self)
        else:
            session.cancel()

    set_type_attribute(owner, "cancel", cancel)


def _track_psycopg2(extensions: ModuleType) -> None:
    _replace_psycopg2_cancel(extensions.connection)
    for owner, names in (
        (extensions.cursor, _PSYCOPG2_STATEMENT_METHODS),
        (extensions.connection, _PSYCOPG2_CONNECTION_METHODS),
    ):
        for name in names:
            set_type_attribute(owner, name, _wrap_psycopg2_method(vars(owner)[name]))
    for name in _PSYCOPG2_SESSION_ATTRIBUTES:  # an assignment may send SET
        original = vars(extensions.connection)[name]
        attribute: Any = property(original.__get__)
        set_type_attribute(extensions.connection, name, attribute.setter(_wrap_psycopg2_method(original.__set__)))
    _wrap_backend_pid(extensions.ConnectionInfo)
    _tracked_drivers.add("psycopg2")


def _suspend_psycopg2(connection: Any) -> None:
    session = _get_session(connection)
    for attribute, setting_name in _PSYCOPG2_SETTING_NAMES.items():
        if getattr(connection, attribute) is not None:
            session.setting_names.add(setting_name)
    if not connection.closed and not connection.async_ and session.lock.acquire(blocking=False):
        try:
            session.suspend()
        finally:
            session.lock.release()


def suspend_sessions() -> None:
    """Close each idle connection that has an equivalent, and record the call sites of the others."""
    with contextlib.suppress(AttributeError):  # with an unknown version of a library, the connections stay open
        excluded_ids = find_connections_with_callback() if _tracked_drivers else set()
        for driver, module_name, class_name, suspend in (
            ("psycopg", "psycopg", "Connection", _suspend_psycopg),
            ("psycopg2", "psycopg2.extensions", "connection", _suspend_psycopg2),
        ):
            if driver in _tracked_drivers and sys.modules[driver].__version__.startswith(_KNOWN_VERSIONS[driver]):
                for connection in find_library_objects(module_name, class_name):
                    if id(connection) not in excluded_ids:  # PQreset would repeat the parameters of the deploy
                        suspend(connection)
    for connection, session in list(_sessions.items()):
        if session.setup_sql is None and not connection.closed:
            burst_barriers.socket_sites[connection.fileno()] = session.location


def list_suspended_ports() -> list[int]:
    """Return the server's port of each connection that suspend_sessions has closed, and that a copy may reopen."""
    return _closed_ports


TRACKERS: dict[str, Callable[[ModuleType], None]] = {"psycopg": _track_psycopg, "psycopg2.extensions": _track_psycopg2}
