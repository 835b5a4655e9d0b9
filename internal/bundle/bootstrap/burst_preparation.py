"""Does before a full snapshot what libraries leave to their first request. It runs none of the function's code."""

from __future__ import annotations

import contextlib
import functools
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


def _cache_redis_version() -> None:
    """redis-py parses the metadata of its package for each connection."""
    original = sys.modules["redis.utils"].get_lib_version
    if original.__module__ != "redis.utils":
        return
    cached = functools.cache(original)
    cached()
    for name, module in list(sys.modules.items()):
        if name.startswith("redis.") and vars(module).get("get_lib_version") is original:
            vars(module)["get_lib_version"] = cached


def _perform_handshake() -> None:
    """OpenSSL looks up each algorithm, and builds the chain of decoders for a public key, at their first use."""
    ssl, path = sys.modules["ssl"], os.path.join(os.path.dirname(__file__), "preparation.pem")
    if ssl.SSLContext.__module__ != "ssl":
        return
    server_context, client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    server_context.load_cert_chain(path)
    client_context.load_verify_locations(path)
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname="localhost")
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for peer in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            peer.do_handshake()
    server.write(b"a")
    client.read()


_MODULE_PREPARERS = {"redis.utils": _cache_redis_version, "ssl": _perform_handshake}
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
    for library in sorted(_MODULE_PREPARERS.keys() & sys.modules.keys()):
        with contextlib.suppress(Exception):
            _MODULE_PREPARERS[library]()
    for module_name, class_name, prepare in _PREPARERS:
        for owner in find_library_objects(module_name, class_name):
            with contextlib.suppress(Exception):
                prepare(owner)
