import os
import uuid

from fastapi import FastAPI
from fastapi.testclient import TestClient
from sqlalchemy import create_engine
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column


class Base(DeclarativeBase):
    pass


class Order(Base):
    __tablename__ = "fastapi_orders"
    id: Mapped[uuid.UUID] = mapped_column(primary_key=True, default=uuid.uuid4)
    seat: Mapped[int]


engine = create_engine(os.environ["DATABASE_URL"].replace("postgresql:", "postgresql+psycopg2:"))
Base.metadata.create_all(engine)
app = FastAPI()


@app.get("/seats/{seat}")
def create_order(seat: int) -> dict:
    with Session(engine) as session:
        order = Order(seat=seat)
        session.add(order)
        session.commit()
        return {"equal": order.seat, "unique": [str(order.id)]}


def handler(event: dict, context: object) -> dict:
    return TestClient(app).get(event["rawPath"]).json()
