"""Results and errors of every kind. The event names a case or a seed; any other event is described."""

import collections
import dataclasses
import datetime
import enum
import importlib
import random
import sys
import types
from decimal import Decimal
from typing import Any, NoReturn

Point = collections.namedtuple("Point", "x y")
Color = enum.Enum("Color", {"RED": "red"}, type=str)
Level = enum.IntEnum("Level", {"HIGH": 3})
Shape = enum.Enum("Shape", "ROUND")
Seat = dataclasses.make_dataclass("Seat", ["row"])


class SeatError(Exception):
    pass


class Price(float):
    def __repr__(self) -> str:
        return "price"


def raise_error(error: BaseException) -> NoReturn:
    raise error from KeyError("cause")


async def run_coroutine() -> int:
    return 1


def create_cycle(leaf: object) -> list[Any]:
    cycle = [leaf]
    cycle += [cycle, cycle]
    return cycle


def nest(leaf: object, depth: int) -> object:
    for _ in range(depth):
        leaf = [leaf]
    return leaf


def reorder() -> object:
    ordered = collections.OrderedDict(a=1, b=2)
    ordered.move_to_end("a")
    return ordered


DECIMALS = "5 19.90 12345678901234567891 -0 1E+30 0.1234567890123456789012345678 NaN -NaN sNaN Infinity -Infinity"
KEYS = ["a", "é", b"b", 1, 2.5, float("inf"), True, None, Level.HIGH, Color.RED]
LEAVES = [
    *KEYS,
    *map(Decimal, DECIMALS.split()),
    *(False, "", '"\\\n\x00\x7f\u2028😀', "é".encode(), 10**30, -0.0, 1e22, float("nan"), Price(1.5), (), {}),
]


def generate_value(generator: random.Random, depth: int) -> object:
    if depth == 0 or generator.random() < 0.3:
        return generator.choice(LEAVES)
    items = [generate_value(generator, depth - 1) for _ in range(generator.randint(2, 3))]
    members = dict(zip(generator.sample(KEYS, len(items)), items))
    return generator.choice([items, tuple(items), Point(*items[:2]), members, collections.OrderedDict(members)])


CASES = {
    "leaves": lambda: LEAVES,
    "keys": lambda: [{key: 1} for key in KEYS],
    "none": lambda: None,
    "string": lambda: "é",
    "decimal": lambda: Decimal("12345678901234567891"),
    "bytes": lambda: b"\xff\x00",
    "invalid bytes in a list": lambda: [b"\xff"],
    "bytearray": lambda: bytearray(b"a"),
    "named tuple": lambda: [Point(1, Point(2, 3))],
    "object with _asdict": lambda: types.SimpleNamespace(_asdict=lambda: {"a": 1}),
    "object with a wrong _asdict": lambda: types.SimpleNamespace(_asdict=list),
    "dict subclasses": lambda: [reorder(), collections.Counter("aab"), collections.defaultdict(list, a=[])],
    "struct_time": lambda: datetime.date(2030, 1, 2).timetuple(),
    "shared value": lambda: [[Decimal(1)]] * 2,
    "nested": lambda: nest(Decimal(1), 600),
    "cycle": lambda: create_cycle(1),
    "cycle with a decimal": lambda: create_cycle(Decimal(1)),
    "decimal key": lambda: {Decimal(1): 1},
    "tuple key": lambda: {(1,): 1},
    "enum key": lambda: {Shape.ROUND: 1},
    "set": lambda: {1},
    "generator": lambda: iter([1]),
    "date": lambda: {"at": datetime.date(2030, 1, 2)},
    "enum": lambda: Shape.ROUND,
    "dataclass": lambda: Seat(1),
    "mapping proxy": lambda: types.MappingProxyType({}),
    "coroutine": run_coroutine,
    "exception as the result": lambda: SeatError("taken"),
    "raises": lambda: raise_error(SeatError("é", 2)),
    "raises without a message": lambda: raise_error(SeatError()),
    "raises in an expression": lambda: 1 + {}["seat"],
    "raises in importlib": lambda: importlib.import_module("absent"),
    "raises KeyboardInterrupt": lambda: raise_error(KeyboardInterrupt()),
    "exits": lambda: sys.exit(0),
}


def handler(event: Any, context: object) -> object:
    if event == "list":
        return list(CASES)
    if isinstance(event, dict) and "case" in event:
        return CASES[event["case"]]()
    if isinstance(event, dict) and "seed" in event:
        return generate_value(random.Random(event["seed"]), 4)
    return ascii(event)
