"""Collects barriers: the steps of initialization that copies cannot share."""

from __future__ import annotations

import contextlib
import functools
import os
import re
import sys
from _thread import allocate_lock, get_ident  # gevent replaces these
from collections.abc import Callable, Iterator
from types import FrameType

Barrier = dict[str, str]

MODE = os.environ.get("BURST_SNAPSHOT_MODE", "full")

_LIBRARY_PREFIX = os.path.dirname(os.__file__) + "/"
_TASK_PREFIX = os.environ.get("LAMBDA_TASK_ROOT", "") + "/"
_BOOTSTRAP_DIRECTORY = os.path.dirname(__file__)
_DRAWING_NAME = re.compile(r"rand|uuid|choice|uniform")

_check_access = os.access  # the function may replace it

# The barriers that precede the snapshot, by their kind and innermost frame.
passed_barriers: dict[tuple[str, str], Barrier] = {}
# The call site that last connected each descriptor. The host finds those that are still open.
socket_sites: dict[int, str] = {}
# In an early run, this takes the snapshot unless the deployer has accepted the barrier.
stop_at_barrier: Callable[[Barrier], None] | None = None
is_tracking = MODE != "exec"

_known_positions: set[tuple[str, str, int]] = set()
_restore_lock = allocate_lock()
_snapshot_thread_id = 0


@functools.cache
def _is_platform_file(path: str) -> bool:
    if not path.startswith(_LIBRARY_PREFIX):
        return path.startswith("<frozen ") or path.rpartition("/")[0] == _BOOTSTRAP_DIRECTORY
    name = path.removeprefix(_LIBRARY_PREFIX).partition("/")[0].removesuffix(".py")
    if sys.version_info >= (3, 10):
        return name in sys.stdlib_module_names
    return name.isidentifier() and name != "sitecustomize"  # site-packages is no identifier


def is_platform_frame(frame: FrameType) -> bool:
    """Report whether frame is in the standard library or the bootstrap."""
    return _is_platform_file(frame.f_code.co_filename)


def is_import_frame(frame: FrameType) -> bool:
    """Report whether frame is in the import system. It is the innermost frame while a compiled module initializes."""
    return frame.f_code.co_filename.startswith("<frozen importlib")


def iterate_frames() -> Iterator[FrameType]:
    """Yield the frames of this thread, innermost first."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


def find_caller() -> FrameType | None:
    """Return the innermost frame of the function's code or libraries."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and is_platform_frame(frame):
        frame = frame.f_back
    return frame


def get_relative_path(frame: FrameType) -> str:
    """Return the path of frame's file within the package or the standard library."""
    return frame.f_code.co_filename.removeprefix(_TASK_PREFIX).removeprefix(_LIBRARY_PREFIX)


def describe_call_site() -> str:
    """Name the innermost and the outermost frame of the function."""
    frames = [frame for frame in iterate_frames() if not is_platform_frame(frame)]
    lines = [f"{get_relative_path(frame)}:{frame.f_lineno}" for frame in frames[:1] + frames[-1:]]
    return " from ".join(dict.fromkeys(lines)) or "a thread"


def matches_site(frame: FrameType, sites: tuple[str, ...]) -> bool:
    """Report whether frame is one of sites, in the format of burst_sites."""
    name = f"{frame.f_code.co_filename}:{frame.f_code.co_name}"
    return any(f"/{site}" in name if site.endswith(("/", ".py")) else name.endswith(f"/{site}") for site in sites)


def _is_listed_draw(frame: FrameType, sites: tuple[str, ...]) -> bool:
    """A listed file may also call a function that it was given, so its code must name one that draws."""
    function_sites = tuple(site for site in sites if ":" in site)
    names_draw = any(map(_DRAWING_NAME.search, frame.f_code.co_names))
    return matches_site(frame, sites if names_draw else function_sites)


def is_listed_call(sites: tuple[str, ...]) -> bool:
    """Report whether one of sites, or the body of a standard module, has made this call through platform code."""
    for frame in iterate_frames():
        if is_import_frame(frame):
            if frame.f_code.co_name == "_find_and_load":
                return f"{frame.f_locals['name']}:<compiled>" in sites
        elif _is_listed_draw(frame, sites):
            return True
        elif not is_platform_frame(frame):
            break
        elif frame.f_code.co_name == "<module>":
            return frame.f_globals.get("__name__") != "__main__"
    return False


def send_mark(name: str) -> None:
    """Signal the host, which observes this system call until the snapshot."""
    _check_access(f"/var/runtime/{name}", os.F_OK)


@contextlib.contextmanager
def classify_draws() -> Iterator[None]:
    """Mark this thread's native draws as announced or renewed. The host reports any other one as a barrier."""
    send_mark("begin-classified-call")
    try:
        yield
    finally:
        send_mark("end-classified-call")


def set_clock_observation(is_active: bool) -> None:
    """In an early run, tell the host whether a read of the wall clock is a barrier from here on."""
    if MODE == "early":
        send_mark(f"{'resume' if is_active else 'pause'}-clock-observation")


def add_barrier(kind: str, location: str, description: str) -> None:
    """Record a step that has already happened."""
    barrier = {"kind": kind, "location": location, "description": description}
    passed_barriers.setdefault((kind, location.partition(" from ")[0]), barrier)


def reach_barrier(kind: str, description: str, harmless_sites: tuple[str, ...] | None = None) -> None:
    """Announce the caller's next step. In an early run, or after the report, this may return in a copy."""
    if is_tracking:
        caller = find_caller()
        position = (kind, caller.f_code.co_filename, caller.f_lineno) if caller else (kind, "", 0)
        if position not in _known_positions:
            if harmless_sites is not None and is_listed_call(harmless_sites):
                return
            if stop_at_barrier is None:
                add_barrier(kind, describe_call_site(), description)
            else:
                stop_at_barrier({"kind": kind, "location": describe_call_site(), "description": description})
            _known_positions.add(position)
    wait_if_reported()


def wait_if_reported() -> None:
    """Block other threads from the report until the restore, so that their next step happens in each copy."""
    if not is_tracking and get_ident() != _snapshot_thread_id:
        with _restore_lock:
            pass


def end_tracking() -> Callable[[], None]:
    """Return the function that unblocks the other threads in a copy."""
    global _snapshot_thread_id, is_tracking
    _restore_lock.acquire()
    _snapshot_thread_id, is_tracking = get_ident(), False
    return _restore_lock.release
