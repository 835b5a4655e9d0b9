"""Nested indexes: venue, section, row and seat are four levels of dictionaries."""

from collections.abc import Iterator
from typing import Any

import records

VENUES: dict[str, Any] = {}


def build_path(index: int) -> list[str]:
    """Return the keys that lead to a record."""
    return [f"venue-{index % 97}", f"section-{index // 97 % 31}", f"row-{index // 3007 % 29}", f"seat-{index}"]


def insert_seat(index: int) -> None:
    """Add a record to VENUES."""
    level = VENUES
    for name in build_path(index):
        level = level.setdefault(name, {})
    level.update(barcode=records.compute_digest(index), price={"cents": records.compute_cents(index)})


for seat_index in range(records.RECORD_COUNT):
    insert_seat(seat_index)


def read_lines(key: int) -> Iterator[str]:
    """Quote 6 scattered seats."""
    for step in range(6):
        level = VENUES
        for name in build_path(records.select_index(key, step)):
            level = level[name]
        yield f"{level['barcode']} {level['price']['cents']}\n"


handler = records.create_handler(read_lines)
