"""Depends on the floating-point control registers and on a stack that must grow."""

import ctypes
import decimal
import json
import math
import sys
from typing import Any

FE_UPWARD = 0x800
ctypes.CDLL("libm.so.6").fesetround(FE_UPWARD)
decimal.getcontext().prec = 60
sys.setrecursionlimit(100_000)


def handler(step: int, _context: Any) -> Any:
    depth = 1_000 * (step + 1)
    nested_text = json.dumps(json.loads("[" * depth + "]" * depth))  # recursion in C
    third = 1.0 / (3 + 4 * step)
    return [third.hex(), math.sin(third).hex(), str(decimal.Decimal(step + 2).sqrt()), len(nested_text)]
