"""The records, events and answers that all shapes share. See ../shape.go."""

import hashlib
import os
import resource
import time
import zlib
from collections.abc import Callable, Iterable
from typing import Any

SEED = int(os.environ["STATE_SEED"])
RECORD_COUNT = int(os.environ["RECORD_COUNT"])
TERM_COUNT = max(1, RECORD_COUNT // 2000)

Handler = Callable[[dict[str, Any], Any], dict[str, Any]]


def compute_digest(index: int, number: int = 0) -> str:
    """Return one text field of a record."""
    return hashlib.sha256(f"{SEED}:{index}:{number}".encode()).hexdigest()


def compute_cents(index: int) -> int:
    """Return the amount of a record."""
    return 1000 + index % 9000


def select_index(key: int, step: int) -> int:
    """Return the index of a record that depends on key and step."""
    return int(hashlib.sha256(f"{key}:{step}".encode()).hexdigest()[:12], 16) % RECORD_COUNT


def list_matches(term: int) -> list[int]:
    """Return the indexes of the 1,000 to 10,000 records that a search term matches. See ../search.go."""
    first_index, match_count = select_index(term, 0), 1000 + select_index(term, 1) % 9001
    return [(first_index + step * (1_000_003 + 7919 * step)) % RECORD_COUNT for step in range(match_count)]


def create_handler(read_lines: Callable[[int], Iterable[str]]) -> Handler:
    """Return a handler that answers with the checksum of the lines for the event's key."""
    reported_fault_count = 0

    def handler(event: dict[str, Any], context: Any) -> dict[str, Any]:
        nonlocal reported_fault_count
        entered_ns = time.time_ns()
        checksum = zlib.crc32("".join(read_lines(event["key"])).encode())
        work_ns = time.time_ns() - entered_ns
        fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_majflt - reported_fault_count
        reported_fault_count += fault_count
        if spin_ms := event.get("spin_ms"):
            end_seconds = time.process_time() + spin_ms / 1000
            while time.process_time() < end_seconds:
                pass
        time.sleep(event["hold_ms"] / 1000)
        return {
            "invocation_id": context.aws_request_id,
            "seed": SEED,
            "key": event["key"],
            "checksum": checksum,
            "entered_ns": entered_ns,
            "returned_ns": time.time_ns(),
            "work_ns": work_ns,
            "major_faults": fault_count,
        }

    return handler
