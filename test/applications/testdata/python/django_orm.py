import django
from django.conf import settings
from django.db import models
from django.utils.crypto import get_random_string

database = {"ENGINE": "django.db.backends.postgresql", "NAME": "postgres"}
settings.configure(SECRET_KEY="example", DATABASES={"default": database})
django.setup()


class Seat(models.Model):
    price = models.IntegerField()

    class Meta:
        app_label = "shop"
        db_table = "seats"


SEAT_COUNT = Seat.objects.count()


def handler(event: dict, context: object) -> dict:
    return {"equal": [SEAT_COUNT, Seat.objects.get(id=7).price], "unique": [get_random_string(20)]}
