"""Queries and updates SQLite databases that were opened before the snapshot."""

import sqlite3
from typing import Any

DATABASES = [sqlite3.connect(path) for path in (":memory:", "/tmp/journal.db", "/tmp/wal.db")]
DATABASES[2].execute("PRAGMA journal_mode = WAL")
for database in DATABASES:
    with database:
        database.execute("CREATE TABLE seats (id INTEGER PRIMARY KEY, price INTEGER)")
        database.executemany("INSERT INTO seats VALUES (?, ?)", ((seat, seat % 97) for seat in range(2_000)))


def handler(step: int, _context: Any) -> Any:
    for database in DATABASES:
        with database:
            database.execute("UPDATE seats SET price = price * 3 % 101 WHERE id % 50 = ?", (step % 50,))
    query = "SELECT sum(price), (SELECT * FROM pragma_quick_check) FROM seats"
    return [database.execute(query).fetchone() for database in DATABASES]
