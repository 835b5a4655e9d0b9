"""Makes malloc trim, grow and reuse memory that was mapped before the snapshot."""

import ctypes
import zlib
from typing import Any

LIBC = ctypes.CDLL(None)
BLOCKS = [bytearray([size % 251 + 1]) * size for size in (600, 9_000, 70_000, 200_000, 3_000_000) * 8]


def handler(step: int, _context: Any) -> Any:
    for index in range(step % 3, len(BLOCKS), 3):
        BLOCKS[index].extend(bytes([step + 1]) * len(BLOCKS[index]))  # realloc, by mremap when large
        del BLOCKS[index][: len(BLOCKS[index]) // 3]
    sizes = [len(BLOCKS.pop()) for _ in range(4)]
    LIBC.malloc_trim(0)
    nonzero_count = sum(size - bytes(size).count(0) for size in sizes * 3)  # calloc
    assert nonzero_count == 0
    return [zlib.crc32(block) for block in BLOCKS]
