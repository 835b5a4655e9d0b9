"""Collects barriers: the steps of initialization that copies cannot share."""

from __future__ import annotations

import os
import sys
from _thread import allocate_lock, get_ident  # gevent replaces these
from collections.abc import Callable, Iterator
from types import FrameType

Barrier = dict[str, str]

MODE = os.environ.get("BURST_SNAPSHOT_MODE", "full")

_LIBRARY_PREFIX = os.path.dirname(os.__file__) + "/"
_TASK_PREFIX = os.environ.get("LAMBDA_TASK_ROOT", "") + "/"
_PLATFORM_PREFIXES = (_LIBRARY_PREFIX, os.path.dirname(__file__), "<frozen ")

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


def is_platform_frame(frame: FrameType) -> bool:
    """Report whether frame is in the standard library or the bootstrap."""
    return frame.f_code.co_filename.startswith(_PLATFORM_PREFIXES)


def iterate_frames() -> Iterator[FrameType]:
    """Yield the frames of this thread, innermost first."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        yield frame
        frame = frame.f_back


def find_caller() -> FrameType | None:
    """Return the innermost frame of the function's code or libraries."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and frame.f_code.co_filename.startswith(_PLATFORM_PREFIXES):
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


def is_listed_call(sites: tuple[str, ...]) -> bool:
    """Report whether one of sites, or an import of the standard library, has made this call through platform code."""
    for frame in iterate_frames():
        if frame.f_code.co_name == "_find_and_load" or matches_site(frame, sites):
            return True
        if not is_platform_frame(frame):
            break
    return False


def set_clock_observation(is_active: bool) -> None:
    """In an early run, tell the host whether a read of the wall clock is a barrier from here on."""
    if MODE == "early":
        os.access(f"/var/runtime/{'resume' if is_active else 'pause'}-clock-observation", os.F_OK)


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
