import os
import uuid

import httpx
import jwt
import structlog
from cryptography.fernet import Fernet

log = structlog.get_logger()
client = httpx.Client(timeout=30)
settings = client.get(os.environ["SETTINGS_URL"]).json()
cipher = Fernet(b"a" * 43 + b"=")
log.info("started", pid=os.getpid())


def handler(event: dict, context: object) -> dict:
    equal = [jwt.encode(settings, "k" * 32), client.post(os.environ["SETTINGS_URL"]).json()]
    return {"equal": equal, "unique": [cipher.encrypt(b"ticket").decode(), str(uuid.uuid4())]}
