import os

import psycopg2

connection = psycopg2.connect(os.environ["DATABASE_URL"], connect_timeout=30)
connection.autocommit = True
connection.cursor().execute("SET TIME ZONE 'Europe/Berlin'")


def handler(event: dict, context: object) -> dict:
    with connection.cursor() as cursor:
        cursor.execute("SELECT current_setting('TimeZone'), pg_backend_pid()")
        time_zone, backend = cursor.fetchone()
    return {"equal": time_zone, "unique": [backend]}
