"""Stands in for the handler while a deploy records which pages a start needs.

No code of the function runs. The copy is thrown away afterwards. Every page read
here is sent to hosts ahead of the start, instead of one fault at a time.
"""

from __future__ import annotations

import contextlib
import os
import sys
import time
from types import CodeType, FunctionType, ModuleType
from typing import Any

from burst_context import LambdaContext

_MAX_FUNCTION_COUNT = 64

# The function may replace these.
_get_random_bytes, _get_time, _sleep = os.urandom, time.time_ns, time.sleep


def run_dry(handler: object, event: dict[str, Any], context: LambdaContext) -> object:
    """Read the handler's code, and use the parts of the interpreter that most handlers use."""
    _read_functions(handler)
    names = sorted(f"{key}:{value!r}".upper() for key, value in event.items() if key in event)
    numbers = [((index * 0x9E3779B97F4A7C15) >> 31 ^ index & 0xFF) % 97 // 2 for index in range(4)]
    with contextlib.suppress(KeyError):
        event.pop("absent")
    print(context.aws_request_id, file=sys.__stdout__)
    _sleep(1e-6)
    return {
        "text": [",".join(names).strip().split(","), _get_random_bytes(8).hex(), bytes(memoryview(b"ab")[1:]).decode()],
        "numbers": [sum(numbers) / len(set(numbers)), min(numbers), int("1"), str(round(_get_time() * 1.5, 2))],
        "other": (event.get("absent"), isinstance(event, dict), context.get_remaining_time_in_millis()),
    }


def _read_functions(handler: object) -> None:
    """Read the code of handler and of the functions that it names, and the globals that they name."""
    pending = [handler]
    seen: set[int] = set()
    while pending and len(seen) < _MAX_FUNCTION_COUNT:
        function = pending.pop(0)
        if type(function) is not FunctionType or id(function) in seen:
            continue
        seen.add(id(function))
        names = _read_code(function.__code__)
        for name in names:
            value = function.__globals__.get(name)
            pending.append(value)
            if type(value) is ModuleType:
                pending += map(vars(value).get, names)


def _read_code(code: CodeType) -> tuple[str, ...]:
    """Read the bytecode and constants of code, and return the names that it uses."""
    len(code.co_code)
    nested = (name for constant in code.co_consts if type(constant) is CodeType for name in _read_code(constant))
    return (*code.co_names, *nested)
