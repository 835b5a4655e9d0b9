"""Hold seats against a large in-memory seat map that is built once, at deploy.

Environment:
    STATE_SEED       selects the contents of the seat map (default 1)
    STATE_MB         size of the seat map in MiB (default 300)
    WITNESS_ADDRESS  optional HOST:PORT that is told when each run starts and ends

Event:
    key         selects the 16 scattered pages that the handler reads
    hold_ms     time to keep the sandbox busy after the reads
    scan_pages  number of additional pages to read from the start of the map
"""

import contextlib
import hashlib
import mmap
import os
import socket
import struct
import time
import zlib
from collections.abc import Iterator
from typing import Any

PAGE_BYTES = 4096
# The rest of each page is a constant, so that the map compresses by about 2.5x.
RANDOM_BYTES_PER_PAGE = 1600
PAGES_PER_KEY = 16
UINT64_MASK = (1 << 64) - 1
WITNESS_TIMEOUT_SECONDS = 5

SEED = int(os.environ.get("STATE_SEED", "1"))
PAGE_COUNT = int(os.environ.get("STATE_MB", "300")) * (1 << 20) // PAGE_BYTES
WITNESS_HOST, _, WITNESS_PORT = os.environ.get("WITNESS_ADDRESS", "").rpartition(":")


def build_seat_map() -> memoryview:
    """Return PAGE_COUNT aligned pages, each a function of SEED and its index."""
    pages = mmap.mmap(-1, PAGE_COUNT * PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    filler = b"." * (PAGE_BYTES - RANDOM_BYTES_PER_PAGE)
    for page_index in range(PAGE_COUNT):
        stream = hashlib.shake_128(struct.pack("<QQ", SEED, page_index))
        pages.write(stream.digest(RANDOM_BYTES_PER_PAGE) + filler)
    return memoryview(pages)


SEAT_MAP = build_seat_map()


def select_pages(key: int, scan_pages: int) -> Iterator[int]:
    """Yield the indexes of the pages for key (SplitMix64), then the first scan_pages indexes."""
    for step in range(1, PAGES_PER_KEY + 1):
        value = (key * PAGES_PER_KEY + step) * 0x9E3779B97F4A7C15 & UINT64_MASK
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & UINT64_MASK
        value = (value ^ value >> 27) * 0x94D049BB133111EB & UINT64_MASK
        yield (value ^ value >> 31) % PAGE_COUNT
    yield from range(min(scan_pages, PAGE_COUNT))


def compute_checksum(key: int, scan_pages: int) -> int:
    """Return a 32-bit checksum of every byte of the selected pages."""
    checksum = 0
    for page_index in select_pages(key, scan_pages):
        offset = page_index * PAGE_BYTES
        page_crc = zlib.crc32(SEAT_MAP[offset : offset + PAGE_BYTES])
        checksum = (checksum * 31 + page_crc) & 0xFFFFFFFF
    return checksum


def notify_witness(stage: str, invocation_id: str, run_id: str) -> None:
    """Send one line to the witness and wait for its reply. An unreachable witness is not an error."""
    if not WITNESS_HOST:
        return
    with contextlib.suppress(OSError), socket.socket() as connection:
        connection.settimeout(WITNESS_TIMEOUT_SECONDS)
        connection.connect((WITNESS_HOST, int(WITNESS_PORT)))
        connection.sendall(f"{stage} {invocation_id} {run_id}\n".encode())
        connection.recv(1)


def handler(event: dict[str, Any], context: Any) -> dict[str, Any]:
    """Read the pages for the event's key, hold for hold_ms and return the checksum."""
    entered_ns = time.time_ns()
    key = event.get("key", 0)
    run_id = os.urandom(8).hex()
    notify_witness("start", context.aws_request_id, run_id)
    checksum = compute_checksum(key, event.get("scan_pages", 0))
    if hold_ms := event.get("hold_ms", 0):
        time.sleep(hold_ms / 1000)
    notify_witness("end", context.aws_request_id, run_id)
    return {
        "invocation_id": context.aws_request_id,
        "run_id": run_id,
        "seed": SEED,
        "key": key,
        "checksum": checksum,
        "entered_ns": entered_ns,
        "returned_ns": time.time_ns(),
    }
