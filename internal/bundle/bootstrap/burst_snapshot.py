"""The steps that begin the observation of initialization, and that end it at the snapshot."""

from __future__ import annotations

import functools
import gc
import sys
from collections.abc import Callable

import burst_barriers
import burst_connections
import burst_draws
import burst_fork
import burst_numpy
import burst_postgres
import burst_process_id
import snapshot_restore_py
from burst_client import Client
from burst_patches import remove_patches, track_imports
from burst_reseed import prepare_reseeders

_MAX_BARRIER_COUNT = 1000


@functools.cache
def start_tracking() -> None:
    """Observe initialization from the first call on. It must precede the function's imports."""
    burst_draws.track_entropy()
    burst_fork.track_fork_hooks()
    burst_process_id.track_reads()
    track_imports(
        {**burst_draws.TRACKERS, **burst_numpy.TRACKERS, **burst_connections.TRACKERS, **burst_postgres.TRACKERS}
    )


def prepare_snapshot(client: Client) -> list[Callable[[], object]]:
    """Report the barriers, and return the functions that each copy must call."""
    if burst_barriers.MODE == "full":
        gc.collect()
        burst_postgres.suspend_sessions()
        burst_connections.close_idle_connections()
    burst_process_id.report_guarded_ids()
    restore_steps = [*burst_fork.pause_event_loops(), burst_barriers.end_tracking()]
    if len(sys._current_frames()) == 1:
        remove_patches()
    else:
        restore_steps.insert(0, remove_patches)  # until then, the wrappers block the other threads
    restore_steps[:0] = burst_fork.list_thread_pool_updates() + prepare_reseeders(client)
    barriers = list(burst_barriers.passed_barriers.values())
    if len(barriers) > _MAX_BARRIER_COUNT:
        description = f"over {_MAX_BARRIER_COUNT} call sites that draw random values"
        barriers[_MAX_BARRIER_COUNT:] = [{"kind": "draw", "location": "initialization", "description": description}]
    report = {
        "barriers": barriers,
        "sockets": [{"descriptor": key, "location": site} for key, site in list(burst_barriers.socket_sites.items())],
        "reopened_ports": burst_postgres.list_suspended_ports(),
        "has_after_restore_hooks": bool(snapshot_restore_py.get_after_restore()),
    }
    client.post_json(b"/init/report", report)
    return restore_steps
