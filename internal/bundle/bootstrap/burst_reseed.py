"""Gives each restored copy its own state for the default random generators."""

from __future__ import annotations

import os
import sys
from collections.abc import Callable

_SEED_BYTES = 32


def find_reseeders() -> list[Callable[[], object]]:
    """Return one function for each generator that is loaded now.

    The search runs before the snapshot, so that a copy pays only for what the
    function uses. A module that a copy imports later seeds itself.
    """
    reseeders = _find_native_openssl_reseeders()
    if random := sys.modules.get("random"):
        reseeders.append(lambda: random.seed(int.from_bytes(os.urandom(_SEED_BYTES), "little")))
    if ssl := sys.modules.get("_ssl"):
        reseeders.append(lambda: ssl.RAND_add(os.urandom(_SEED_BYTES), _SEED_BYTES))
    if numpy_random := sys.modules.get("numpy.random"):
        # An integer seed has only 32 bits, and no seed is ten times slower.
        from_buffer = sys.modules["numpy"].frombuffer
        reseeders.append(lambda: numpy_random.seed(from_buffer(os.urandom(_SEED_BYTES), "uint32")))
    if tempfile := sys.modules.get("tempfile"):
        reseeders.append(lambda: setattr(tempfile, "_name_sequence", None))
    return reseeders


def _find_native_openssl_reseeders() -> list[Callable[[], object]]:
    """Cover the OpenSSL libraries that extensions such as psycopg2 have loaded."""
    with open("/proc/self/maps", encoding="utf-8", errors="surrogateescape") as maps:
        paths = {line[line.index("/") :].rstrip("\n") for line in maps if "/libssl" in line}
    if "_ssl" in sys.modules:
        paths = {path for path in paths if not path.startswith("/usr/lib/")}
    if not paths:
        return []

    import ctypes

    libraries = [ctypes.CDLL(path) for path in sorted(paths)]
    return [library.RAND_poll for library in libraries if hasattr(library, "RAND_poll")]
