import os
import random

import requests
from aws_lambda_powertools import Logger
from aws_lambda_powertools.event_handler import LambdaFunctionUrlResolver

logger = Logger(service="shop")
app = LambdaFunctionUrlResolver()
session = requests.Session()
settings = session.get(os.environ["SETTINGS_URL"], timeout=30).json()
logger.info("loaded settings")


@app.get("/seats/<seat>")
def show_seat(seat: str) -> dict:
    current_settings = session.get(os.environ["SETTINGS_URL"], timeout=30).json()
    return {"equal": [seat, settings, current_settings], "unique": [random.random()]}


handler = app.resolve
