"""Discards and grows an anonymous mapping that was filled before the snapshot."""

import mmap
from typing import Any

REGION = mmap.mmap(-1, 64 * mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
REGION.write(b"x" * len(REGION))


def handler(step: int, _context: Any) -> Any:
    REGION.madvise(mmap.MADV_DONTNEED, 2 * step * mmap.PAGESIZE, mmap.PAGESIZE)
    REGION.resize(len(REGION) + mmap.PAGESIZE)
    return [len(REGION), REGION[:].count(0)]
