"""Keeps a cache that churns the small-object allocator over many invocations."""

import zlib
from typing import Any

CACHE = {key: str(key) * (key % 40) for key in range(20_000)}


def handler(step: int, _context: Any) -> Any:
    checksum = 0
    for offset in range(100):
        key = (step * 7919 + offset * 104_729) % 30_000
        checksum = zlib.crc32(CACHE.pop(key, "").encode(), checksum)
        CACHE[(key * 3) % 30_000] = str(checksum) * offset
    return [checksum, len(CACHE)]
