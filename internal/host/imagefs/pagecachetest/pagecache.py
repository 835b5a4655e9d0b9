"""Reads or locks files page by page, and tells reclaimed pages from those that were never cached."""

import ctypes
import errno
import json
import mmap
import os
import sys

SYS_CACHESTAT = 451
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.mlock.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def count_pages(descriptor: int, offset: int, length: int) -> tuple[int, int]:
    """Returns the cached and the reclaimed pages of a range. Linux before 6.5 reports none."""
    counts = (ctypes.c_uint64 * 5)()
    if (
        libc.syscall(SYS_CACHESTAT, descriptor, (ctypes.c_uint64 * 2)(offset, length), counts, 0) != 0
        and ctypes.get_errno() != errno.ENOSYS
    ):
        raise OSError(ctypes.get_errno(), "cachestat")
    return counts[0], counts[3]


def read_pages(path: str, indexes: list[int]) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    pages = []
    for index in indexes:
        is_reclaimed = count_pages(descriptor, index * mmap.PAGESIZE, mmap.PAGESIZE)[1] > 0
        pages.append(
            {"IsReclaimed": is_reclaimed, "Hex": os.pread(descriptor, mmap.PAGESIZE, index * mmap.PAGESIZE).hex()}
        )
    print(json.dumps(pages))


def lock_file(path: str) -> int:
    """Locks the pages that are or were cached, and returns the number of those that were."""
    descriptor, size, reclaimed_count = os.open(path, os.O_RDONLY), os.path.getsize(path), 0
    if any(count_pages(descriptor, 0, size)):
        address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
        for offset in range(0, size, mmap.PAGESIZE):
            counts = count_pages(descriptor, offset, mmap.PAGESIZE)
            reclaimed_count += counts[1]
            if any(counts) and libc.mlock(address + offset, mmap.PAGESIZE) != 0:
                raise OSError(ctypes.get_errno(), "mlock", path)
    os.close(descriptor)
    return reclaimed_count


def lock_directory(directory: str) -> None:
    paths = [os.path.join(parent, name) for parent, _, names in os.walk(directory) for name in names]
    print(sum(lock_file(path) for path in paths if os.path.isfile(path) and not os.path.islink(path)), flush=True)
    sys.stdin.read()


if sys.argv[1] == "read":
    read_pages(sys.argv[2], [int(index) for index in sys.argv[3:]])
else:
    lock_directory(sys.argv[2])
