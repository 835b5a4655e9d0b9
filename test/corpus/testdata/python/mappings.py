"""Uses each kind of mapping that Python can create before the snapshot."""

import mmap
import os
import zlib
from typing import Any

SIZE = 64 * mmap.PAGESIZE
DESCRIPTOR = os.open("/tmp/mapped", os.O_RDWR | os.O_CREAT)
os.write(DESCRIPTOR, b"f" * SIZE)
PRIVATE = mmap.mmap(-1, SIZE, flags=mmap.MAP_PRIVATE)
SHARED = mmap.mmap(-1, SIZE)
SHARED_FILE = mmap.mmap(DESCRIPTOR, SIZE)
PRIVATE_FILE = mmap.mmap(DESCRIPTOR, SIZE, flags=mmap.MAP_PRIVATE)
with open(__file__, "rb") as source:
    PACKAGE_FILE = mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ)
PRIVATE.write(b"p" * SIZE)
SHARED.write(b"s" * SIZE)
PRIVATE_FILE[0] = 1


def handler(step: int, _context: Any) -> Any:
    SHARED_FILE[step + 1] = step
    if (child := os.fork()) == 0:
        SHARED[step] = PRIVATE[step] = step
        os._exit(0)
    os.waitpid(child, 0)
    regions = (PRIVATE, SHARED, SHARED_FILE, PRIVATE_FILE, PACKAGE_FILE)
    return [os.pread(DESCRIPTOR, 8, 0).hex(), *map(zlib.crc32, regions)]
