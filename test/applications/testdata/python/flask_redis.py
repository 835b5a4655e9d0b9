import os
import secrets

import redis
from flask import Flask, render_template_string

app = Flask(__name__)
cache = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True)
cache.ping()


@app.get("/seats/<int:seat>")
def show_seat(seat: int) -> dict:
    page = render_template_string("{{ show }}: seat {{ seat }}", show=cache.get("show"), seat=seat)
    return {"equal": page, "unique": [secrets.token_urlsafe(), cache.client_id()]}


def handler(event: dict, context: object) -> dict:
    return app.test_client().get(event["rawPath"]).json
