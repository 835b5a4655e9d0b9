import os

from psycopg_pool import ConnectionPool

pool = ConnectionPool(os.environ["DATABASE_URL"], min_size=2, open=True)


def handler(event: dict, context: object) -> dict:
    with pool.connection() as connection:
        price, backend = connection.execute("SELECT price, pg_backend_pid() FROM seats WHERE id = 7").fetchone()
    return {"equal": price, "unique": [backend]}
