import numpy as np
from sklearn.datasets import make_classification
from sklearn.ensemble import RandomForestClassifier

orders, labels = make_classification(500, random_state=1)
model = RandomForestClassifier(20, random_state=2).fit(orders, labels)
generator = np.random.default_rng()


def handler(event: dict, context: object) -> dict:
    return {"equal": model.predict_proba(orders[:3]).round(6).tolist(), "unique": [generator.random()]}
