from faker import Faker

fake = Faker()
fixtures = Faker()
fixtures.seed_instance(4321)


def handler(event: dict, context: object) -> dict:
    return {"equal": fixtures.name(), "unique": [fake.uuid4()]}
