"""Does before a full snapshot what libraries leave to their first request. It runs none of the function's code."""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
from typing import Any

from burst_patches import find_library_objects

# The modules that each of these imports at its first use.
_LAZY_IMPORTS = {
    "httpx": ("httpcore",),
    "requests": ("netrc",),
    "starlette": ("anyio._backends._asyncio",),
}


def _load_authorities(session: Any) -> None:
    """Load them once into the context of a botocore client. urllib3 would do that for each connection."""
    context = session._manager.connection_pool_kw["ssl_context"]
    path = session._verify and sys.modules["botocore.httpsession"].get_cert_path(session._verify)
    if not path or not os.statvfs(path).f_flag & os.ST_RDONLY:
        return
    load = context.load_verify_locations
    load(path)

    def load_other(cafile: object = None, capath: object = None, cadata: object = None) -> None:
        if (cafile, capath, cadata) != (path, None, None):
            load(cafile, capath, cadata)

    context.load_verify_locations = load_other


def _resolve_operations(client: Any) -> None:
    """Fill the caches of a botocore client's model."""
    service = client.meta.service_model
    for operation in map(service.operation_model, service.operation_names):
        _ = operation.idempotent_members, operation.has_streaming_output, operation.has_event_stream_output
        _ = operation.context_parameters, operation.static_context_parameters, operation.has_streaming_input


def _read_endpoint_source(route: Any) -> None:
    """FastAPI tokenizes the source of each endpoint once, for its error messages."""
    sys.modules["fastapi.routing"]._extract_endpoint_context(route.dependant.call)


def _list_distributions(_client: object) -> None:
    """Sentry reads the metadata of every package once, for its first event."""
    sys.modules["sentry_sdk.utils"]._get_installed_modules()


_PREPARERS = (
    ("botocore.client", "BaseClient", _resolve_operations),
    ("botocore.httpsession", "URLLib3Session", _load_authorities),
    ("fastapi.routing", "APIRoute", _read_endpoint_source),
    ("sentry_sdk.client", "_Client", _list_distributions),
)


def prepare_libraries() -> None:
    """Ignore each failure, which the first request then meets as in a fresh process."""
    for library in sorted(_LAZY_IMPORTS.keys() & sys.modules.keys()):
        for name in _LAZY_IMPORTS[library]:
            with contextlib.suppress(Exception):
                importlib.import_module(name)
    for module_name, class_name, prepare in _PREPARERS:
        for owner in find_library_objects(module_name, class_name):
            with contextlib.suppress(Exception):
                prepare(owner)
