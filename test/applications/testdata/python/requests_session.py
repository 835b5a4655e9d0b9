import logging
import os
import random

import requests

session = requests.Session()
settings = session.get(os.environ["SETTINGS_URL"], timeout=30).json()
logging.warning("loaded settings")


def handler(event: dict, context: object) -> dict:
    current_settings = session.get(os.environ["SETTINGS_URL"], timeout=30).json()
    return {"equal": [settings, current_settings], "unique": [random.random()]}
