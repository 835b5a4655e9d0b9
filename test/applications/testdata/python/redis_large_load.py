import os

import redis

cache = redis.Redis.from_url(os.environ["REDIS_URL"], decode_responses=True)
records = [cache.get(key) for key in sorted(cache.keys("catalog:*"))]


def handler(event: dict, context: object) -> dict:
    return {"equal": [sum(map(len, records)), records[-1][-32:], cache.get("show")]}
