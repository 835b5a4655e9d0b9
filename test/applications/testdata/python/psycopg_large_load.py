import os

import psycopg

with psycopg.connect(os.environ["DATABASE_URL"]) as connection:
    records = [body for (body,) in connection.cursor().stream("SELECT body FROM catalog ORDER BY id")]


def handler(event: dict, context: object) -> dict:
    return {"equal": [sum(map(len, records)), records[-1][-32:]]}
