"""Runs a Python handler as AWS Lambda's runtime does with SnapStart.

Whatever can be done before the snapshot is done there, once. A restored copy
resumes inside wait_for_restore.
"""

from __future__ import annotations

import gc
import importlib
import os
import socket
import sys
import traceback
from collections.abc import Callable
from time import time_ns
from typing import Any, NoReturn

import burst_barriers
import burst_early
import burst_fork
import burst_ric as bootstrap  # the name under which Sentry looks for it
import snapshot_restore_py
from burst_client import INVOCATION_NEXT, PRIME_NEXT, RESTORE_NEXT, Client, connect, format_post, get_header
from burst_context import LambdaContext
from burst_dry_run import run_dry
from burst_json import decode_json, encode_json
from burst_logging import configure_logging, flush_output, log_error
from burst_paths import process_path_files
from burst_preparation import prepare_libraries
from burst_snapshot import prepare_snapshot, start_tracking

Handler = Callable[[Any, LambdaContext], Any]

_WARM_UP_COUNT = 64
_WARM_UP_REPLY = (
    b"HTTP/1.1 200 OK\r\nContent-Length: 18\r\nLambda-Runtime-Deadline-Ms: 1\r\n"
    b'Lambda-Runtime-Aws-Request-Id: \r\n\r\n{"key": [1, "a"] }'
)

_request_id = ""
_entered_ns = 0
_trace_id = b""
_start_error_path = b"/init/error"


class PlatformError(Exception):
    """An error that is reported under one of Lambda's Runtime.* types."""

    def __init__(self, error_type: str, message: str) -> None:
        super().__init__(message)
        self.error_type = error_type


def report_error(error: BaseException, default_type: str = "") -> bytes:
    """Log error and return it as a Lambda error object."""
    is_platform_error = isinstance(error, PlatformError)
    error_type = error.error_type if isinstance(error, PlatformError) else default_type or type(error).__name__
    origin = (error.__cause__ if is_platform_error else None) or error
    frames = [
        tuple(frame)  # without column numbers, which format_list would mark in another line
        for frame in traceback.extract_tb(origin.__traceback__)
        if frame.filename != __file__ and not (is_platform_error and "importlib" in frame.filename)
    ]
    stack = traceback.format_list(frames)
    fields = {"errorMessage": str(error), "errorType": error_type, "requestId": _request_id, "stackTrace": stack}
    log_error(fields)
    return encode_json(fields)


def exit_with_error(client: Client, error_object: bytes) -> NoReturn:
    """Report a failure to start. The server answers by closing the connection."""
    flush_output()
    client.send(format_post(_start_error_path, error_object))
    try:
        client.receive_reply()
    finally:
        os._exit(1)


def load_handler(name: str) -> Handler:
    """Import the function that name, MODULE.FUNCTION, refers to."""
    module_name, _, function_name = name.removeprefix("./").replace("/", ".").rpartition(".")
    try:
        module = importlib.import_module(module_name)
    except ImportError as error:
        raise PlatformError("Runtime.ImportModuleError", f"Unable to import module '{module_name}': {error}") from error
    except SyntaxError as error:
        raise PlatformError(
            "Runtime.UserCodeSyntaxError", f"Syntax error in module '{module_name}': {error}"
        ) from error
    handler: Handler | None = getattr(module, function_name, None)
    if not callable(handler):
        raise PlatformError("Runtime.HandlerNotFound", f"Handler '{function_name}' missing on module '{module_name}'")
    return handler


def call_handler(handler: Handler, head: bytes, body: bytes) -> bytes:
    """Return the encoded result of the handler for one event."""
    global _entered_ns
    try:
        event = decode_json(body) if body else {}
        context = LambdaContext(_request_id, head)
    except (ValueError, AttributeError, RecursionError) as error:
        raise PlatformError("Runtime.UnmarshalError", f"Unable to unmarshal input: {error}") from None
    _entered_ns = time_ns()
    result = run_dry(handler, event, context) if b"\r\nBurst-Dry-Run: " in head else handler(event, context)
    if isinstance(result, bytes):
        return result
    try:
        return encode_json(result)
    except Exception as error:
        raise PlatformError("Runtime.MarshalError", f"Unable to marshal response: {error}") from None


def set_trace_id(trace_id: bytes) -> None:
    """Set _X_AMZN_TRACE_ID, or remove it if trace_id is empty."""
    global _trace_id
    _trace_id = trace_id
    if trace_id:
        os.environb[b"_X_AMZN_TRACE_ID"] = trace_id
    else:
        os.environb.pop(b"_X_AMZN_TRACE_ID", None)


def handle_event(handler: Handler, head: bytes, body: bytes) -> bytes:
    """Return the request that posts the result."""
    global _request_id
    raw_id = get_header(head, b"\r\nLambda-Runtime-Aws-Request-Id: ")
    _request_id = raw_id.decode(errors="replace")
    if (trace_id := get_header(head, b"\r\nLambda-Runtime-Trace-Id: ")) or _trace_id:
        set_trace_id(trace_id)
    try:
        action, result = b"response", call_handler(handler, head, body)
    except Exception as error:
        action, result = b"error", report_error(error)
    flush_output()
    headers = b"Burst-Entered-Unix-Us: %d\r\n" % (_entered_ns // 1000)
    return format_post(b"/invocation/%b/%b" % (raw_id, action), result, headers)


def run_invocation(client: Client, handler: Handler) -> None:
    """Receive one event, then send its result and the next poll in one write."""
    client.send(handle_event(handler, *client.receive_reply()) + INVOCATION_NEXT)
    client.receive_reply()


def prime(client: Client, handler: Handler) -> None:
    """Pass the handler each event that the host has for it before the snapshot."""
    global _request_id
    client.send(PRIME_NEXT)
    while (reply := client.receive_reply())[0].startswith(b"HTTP/1.1 200"):
        client.send(handle_event(handler, *reply) + PRIME_NEXT)
        client.receive_reply()
    _request_id = ""


def warm_up() -> None:
    """Run the invocation path until the interpreter has specialized its bytecode.

    Otherwise every copy would write the same specializations to its own pages.
    """
    "".encode("idna")  # a copy's first host name lookup would import this codec
    near_end, far_end = socket.socketpair()
    with near_end, far_end:
        client = Client(near_end)
        for _ in range(_WARM_UP_COUNT):
            far_end.sendall(_WARM_UP_REPLY * 2)
            run_invocation(client, lambda event, _context: event)
            far_end.recv(4096)


def run_hooks(client: Client, hooks: list[snapshot_restore_py.Hook], error_type: str) -> None:
    """Call hooks in order, and exit if one raises."""
    try:
        for hook, args, kwargs in hooks:
            hook(*args, **kwargs)
    except Exception as error:
        exit_with_error(client, report_error(error, error_type))


def wait_for_restore(client: Client, has_remaining_work: bool) -> bool:
    """Take the snapshot, and return in each copy whether it has asked for its first event."""
    global _start_error_path
    restore_steps = prepare_snapshot(client)
    flush_output()
    # A collection writes to every tracked object, which would copy the whole
    # heap into each sandbox. Frozen objects are not visited.
    if burst_barriers.MODE == "full":  # in an early run, the function's timers may be running
        gc.collect()
    gc.freeze()

    client.send(RESTORE_NEXT)
    client.receive_reply()
    _start_error_path = b"/restore/error"
    if not has_remaining_work:
        client.send(INVOCATION_NEXT)  # the round trip overlaps the reseeding
    try:
        for step in restore_steps:
            step()
    except Exception as error:
        exit_with_error(client, report_error(error, "Runtime.AfterRestoreError"))
    if has_remaining_work:
        client.send(format_post(b"/restore/hooks", b""))  # from here on, a delay is the function's
        client.receive_reply()
    return not has_remaining_work


def finish_initialization(client: Client) -> None:
    """Run the hooks, with the snapshot between them if it is still to be taken, and ask for the first event."""
    run_hooks(client, snapshot_restore_py.get_before_snapshot()[::-1], "Runtime.BeforeSnapshotError")
    after_restore = snapshot_restore_py.get_after_restore()
    if burst_barriers.is_tracking:
        after_restore = [(hook, (), {}) for hook in burst_fork.begin_fork()] + after_restore
    if burst_barriers.is_tracking:  # a fork hook may have reached a barrier
        burst_early.stop_observing()
        if wait_for_restore(client, has_remaining_work=bool(after_restore)):
            return
    run_hooks(client, after_restore, "Runtime.AfterRestoreError")
    client.send(INVOCATION_NEXT)


def main() -> NoReturn:
    """Initialize the function and serve its invocations."""
    burst_barriers.set_clock_observation(False)
    client = Client(connect())
    configure_logging(lambda: _request_id)
    if os.environ.get("AWS_EXECUTION_ENV") == "AWS_Lambda_python":  # a host does not know the version
        os.environ["AWS_EXECUTION_ENV"] += f"3.{sys.version_info.minor}"
    os.environ.pop("BURST_SNAPSHOT_MODE", None)
    if burst_barriers.is_tracking:
        warm_up()
        start_tracking()
    if burst_barriers.MODE == "early":
        burst_early.start_observing(client, lambda: wait_for_restore(client, has_remaining_work=True))
    sys.path.insert(0, os.environ["LAMBDA_TASK_ROOT"])
    try:
        process_path_files(os.environ["LAMBDA_TASK_ROOT"])
        handler = load_handler(os.environ["_HANDLER"])
    except Exception as error:
        exit_with_error(client, report_error(error))

    if burst_barriers.MODE == "full":
        prepare_libraries()
        prime(client, handler)
    finish_initialization(client)
    handler = bootstrap.apply_patches(handler)
    while True:
        run_invocation(client, handler)


if __name__ == "__main__":
    main()
