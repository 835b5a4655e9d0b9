import os

import numpy as np
import pandas as pd
from sqlalchemy import create_engine

engine = create_engine(os.environ["DATABASE_URL"].replace("postgresql:", "postgresql+psycopg:"))
seats = pd.read_sql("SELECT * FROM seats ORDER BY id", engine)
sample = seats.sample(10, random_state=2024)
repeatable_generator = np.random.default_rng(12345)
generator = np.random.default_rng()


def handler(event: dict, context: object) -> dict:
    equal = [sample.price.mean(), repeatable_generator.random()]
    return {"equal": equal, "unique": [generator.random(), str(seats.sample(20).id.tolist())]}
