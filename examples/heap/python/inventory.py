"""A dictionary of seats, each of which refers to its section."""

from collections.abc import Iterator
from dataclasses import dataclass

import records

SEATS_PER_SECTION = 25


@dataclass
class Section:
    name: str
    cents_by_position: dict[int, int]


@dataclass
class Seat:
    name: str
    section: Section
    position: int
    barcode_halves: list[str]


def build_seats() -> dict[str, Seat]:
    """Return every seat by name."""
    seats: dict[str, Seat] = {}
    for index in range(records.RECORD_COUNT):
        position, barcode = index % SEATS_PER_SECTION, records.compute_digest(index)
        if position == 0:
            section = Section(f"section-{index // SEATS_PER_SECTION}", {})
        section.cents_by_position[position] = records.compute_cents(index)
        seat = Seat(f"seat-{index}", section, position, [barcode[:32], barcode[32:]])
        seats[seat.name] = seat
    return seats


SEATS = build_seats()


def read_lines(key: int) -> Iterator[str]:
    """Quote 8 scattered seats."""
    for step in range(8):
        seat = SEATS[f"seat-{records.select_index(key, step)}"]
        yield f"{''.join(seat.barcode_halves)} {seat.section.cents_by_position[seat.position]}\n"


handler = records.create_handler(read_lines)
