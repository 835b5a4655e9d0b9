import os

from celery import Celery

app = Celery("shop", broker=os.environ["REDIS_URL"], backend=os.environ["REDIS_URL"])


@app.task
def send_ticket(seat: int) -> int:
    return seat


with app.connection_for_write() as connection:
    connection.ensure_connection(max_retries=1)
app.finalize()


def handler(event: dict, context: object) -> dict:
    result = send_ticket.delay(7)
    return {"equal": result.state, "unique": [result.id, app.oid]}
