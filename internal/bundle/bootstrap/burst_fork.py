"""Makes a restored copy look like the child of a fork in which every thread survived."""

from __future__ import annotations

import functools
import os
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any

from burst_barriers import is_import_frame, is_platform_frame
from burst_patches import find_instances, find_library_objects, replace_attribute

_LOOP_PAUSE_TIMEOUT_SECONDS = 1

_before_hooks: list[Callable[[], object]] = []
_child_hooks: list[Callable[[], object]] = []


def track_fork_hooks() -> None:
    """Keep the hooks that the function passes to os.register_at_fork.

    The standard library's are left out: they discard the other threads, their locks and the event loop.
    """
    register = os.register_at_fork

    def register_and_keep(**hooks: Any) -> None:
        register(**hooks)
        caller = sys._getframe(1)
        if is_import_frame(caller) or not is_platform_frame(caller):
            _before_hooks.extend(filter(None, [hooks.get("before")]))
            _child_hooks.extend(filter(None, [hooks.get("after_in_child")]))

    replace_attribute(os, "register_at_fork", register_and_keep)


def _run_fork_hook(hook: Callable[[], object]) -> None:
    """Print and ignore an exception, as os.fork does."""
    try:
        hook()
    except Exception:
        traceback.print_exc()


def begin_fork() -> list[Callable[[], object]]:
    """Run the before hooks, and return the after_in_child hooks."""
    for hook in reversed(_before_hooks):
        _run_fork_hook(hook)
    return [functools.partial(_run_fork_hook, hook) for hook in _child_hooks]


def list_thread_pool_updates() -> list[Callable[[], object]]:
    """Return the functions that give gevent's thread pools the process ID of a copy.

    A pool that notices another one takes its threads for dead, and discards its tasks.
    """
    pools = find_library_objects("gevent.threadpool", "ThreadPool")
    return [functools.partial(_update_process_id, pool) for pool in pools]


def _update_process_id(pool: Any) -> None:
    pool.pid = os.getpid()


def pause_event_loops() -> list[Callable[[], object]]:
    """Pause the event loops that other threads run, and return the functions that resume them.

    Before Python 3.12, asyncio forgets a thread's running loop when the process ID changes.
    """
    asyncio = sys.modules.get("asyncio")
    if sys.version_info >= (3, 12) or asyncio is None or threading.active_count() == 1:
        return []

    def wait_for_restore(loop: object, is_paused: threading.Event, is_restored: threading.Event) -> None:
        is_paused.set()
        is_restored.wait()
        asyncio._set_running_loop(loop)

    resumers: list[Callable[[], object]] = []
    for loop in find_instances(asyncio.AbstractEventLoop):
        if loop.is_running():
            is_paused, is_restored = threading.Event(), threading.Event()
            loop.call_soon_threadsafe(functools.partial(wait_for_restore, loop, is_paused, is_restored))
            is_paused.wait(_LOOP_PAUSE_TIMEOUT_SECONDS)
            resumers.append(is_restored.set)
    return resumers
