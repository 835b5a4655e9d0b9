"""Finds the point of an early snapshot: before the first draw, clock read, connection, thread or subprocess.

A profile function sees every call of a built-in function from Python code, and leaves no wrapper in the copies.
The host finds the reads of the clock that it cannot see, and then selects exec.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import burst_barriers
from burst_barriers import Barrier, matches_site, reach_barrier, set_clock_observation
from burst_client import Client
from burst_sites import CONNECTING_FUNCTIONS, HARMLESS_CLOCK_IMPORTS

_STATUS_STOP = 200

_CLOCK_FUNCTIONS = {
    *(("time", name) for name in ("time", "time_ns", "clock_gettime", "clock_gettime_ns")),
    *(("time", name) for name in ("asctime", "ctime", "gmtime", "localtime", "strftime")),
    *((None, name) for name in ("now", "today", "utcnow")),  # class methods of datetime and its subclasses
    ("posix", "getpid"),
}
_CONNECTION, _SUBPROCESS, _THREAD = ("connection", "a connection"), ("state", "a subprocess"), ("state", "a thread")
_BARRIER_FUNCTIONS = {
    ("_posixsubprocess", "fork_exec"): _SUBPROCESS,
    ("_thread", "start_joinable_thread"): _THREAD,
    ("_thread", "start_new_thread"): _THREAD,
    ("sys", "setprofile"): ("state", "a profiler"),
    (None, "enable"): ("state", "a profiler"),  # of cProfile
}
_AUDIT_EVENTS = {
    **{f"socket.{name}": _CONNECTION for name in ("connect", "getaddrinfo", "gethostbyname", "sendmsg", "sendto")},
    **dict.fromkeys(("os.fork", "os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen"), _SUBPROCESS),
}

_harmless_read: Any = None  # the clock function that is running unobserved


def _is_harmless_import() -> bool:
    for frame in burst_barriers.iterate_frames():
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") != "__main__":
            return burst_barriers.is_platform_frame(frame) or matches_site(frame, HARMLESS_CLOCK_IMPORTS)
    return False


def _observe_call(frame: FrameType, event: str, function: Any) -> None:
    global _harmless_read
    if _harmless_read is not None and event in ("c_return", "c_exception") and function is _harmless_read:
        _harmless_read = None
        set_clock_observation(True)
    elif event == "c_call":
        name = function.__module__, function.__name__
        if name in _CLOCK_FUNCTIONS and _is_harmless_import():
            _harmless_read = function
            set_clock_observation(False)
        elif name in _CLOCK_FUNCTIONS:
            reach_barrier("clock", "a read of the process ID" if name[1] == "getpid" else "a read of the clock")
        elif name in _BARRIER_FUNCTIONS and frame.f_code is not stop_observing.__code__:
            reach_barrier(*_BARRIER_FUNCTIONS[name])
    elif event == "call" and frame.f_code.co_name == "connect" and matches_site(frame, CONNECTING_FUNCTIONS):
        reach_barrier(*_CONNECTION)


def _is_temporary_path(path: Any) -> bool:
    return not isinstance(path, int) and f"{os.path.abspath(os.fsdecode(path))}/".startswith("/tmp/")


def _observe_audit_event(event: str, args: tuple[Any, ...]) -> None:
    if burst_barriers.stop_at_barrier is None:
        return  # an audit hook cannot be removed
    if event in _AUDIT_EVENTS:
        reach_barrier(*_AUDIT_EVENTS[event])
    elif event == "open" and _is_temporary_path(args[0]):
        reach_barrier("file", "an open file in /tmp")


def start_observing(client: Client, wait_for_restore: Callable[[], object]) -> None:
    """Call wait_for_restore before the first barrier that the deployer has not accepted."""

    def stop_at_barrier(barrier: Barrier) -> None:
        if client.post_json(b"/init/barrier", barrier)[0] != _STATUS_STOP:
            return
        stop_observing()
        # Before Python 3.12, asyncio forgets the running loop when the process ID changes.
        events: Any = sys.modules.get("asyncio.events")
        loop = events and events._get_running_loop()
        wait_for_restore()
        if loop:
            events._set_running_loop(loop)

    burst_barriers.stop_at_barrier = stop_at_barrier
    sys.addaudithook(_observe_audit_event)
    set_clock_observation(True)
    sys.setprofile(_observe_call)


def stop_observing() -> None:
    """End the search for the first barrier."""
    burst_barriers.stop_at_barrier = None
    set_clock_observation(False)
    if sys.getprofile() is _observe_call:
        sys.setprofile(None)
