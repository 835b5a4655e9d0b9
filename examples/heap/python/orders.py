"""An embedded database: SQLite in memory, with a secondary index."""

import sqlite3
from collections.abc import Iterator

import records

DATABASE = sqlite3.connect(":memory:")
DATABASE.execute("CREATE TABLE items (reference TEXT, number INTEGER, digest TEXT, cents INTEGER)")
DATABASE.executemany(
    "INSERT INTO items VALUES (?, ?, ?, ?)",
    (
        (f"order-{index}", number, records.compute_digest(index, number), records.compute_cents(index))
        for number in range(3)
        for index in range(records.RECORD_COUNT)
    ),
)
DATABASE.execute("CREATE INDEX items_by_reference ON items (reference, number)")
DATABASE.commit()


def read_lines(key: int) -> Iterator[str]:
    """List the items of 8 scattered orders."""
    for step in range(8):
        reference = f"order-{records.select_index(key, step)}"
        query = "SELECT digest, cents FROM items WHERE reference = ? ORDER BY number"
        for digest, cents in DATABASE.execute(query, (reference,)):
            yield f"{digest} {cents}\n"


handler = records.create_handler(read_lines)
