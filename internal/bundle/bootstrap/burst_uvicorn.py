"""Keeps a connection of uvicorn open until the application has finished its request.

The host takes a server's close for the end of its work. uvicorn closes with the response's last byte, but FastAPI then
still runs its background tasks and the end of each dependency with yield, which often commits a transaction.
"""

from __future__ import annotations

import contextlib
import functools
import os
from types import ModuleType
from typing import Any

from burst_patches import track_imports


def _delay_close(module: ModuleType) -> None:
    original = module.RequestResponseCycle.run_asgi

    @functools.wraps(original)
    async def run_asgi(cycle: Any, *args: Any, **kwargs: Any) -> Any:
        with contextlib.ExitStack() as cleanup:
            # The connection may be closed already, or the process out of descriptors.
            with contextlib.suppress(AttributeError, OSError):
                cleanup.callback(os.close, os.dup(cycle.transport.get_extra_info("socket").fileno()))
            return await original(cycle, *args, **kwargs)

    module.RequestResponseCycle.run_asgi = run_asgi


@functools.cache  # a server's Python can have several site directories, each of which calls this
def track_protocols() -> None:
    """Change uvicorn's HTTP protocols when they are imported, which precedes a snapshot. The change outlasts it."""
    track_imports({f"uvicorn.protocols.http.{name}_impl": _delay_close for name in ("h11", "httptools")})
