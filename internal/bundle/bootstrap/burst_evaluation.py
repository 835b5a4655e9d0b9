"""Computes an expression again from its bytecode, without side effects and without running code of the function."""

from __future__ import annotations

import operator
from collections.abc import Callable
from types import BuiltinFunctionType
from typing import Any

from burst_bytecode import ATTRIBUTE_LOADS, LITERAL_LOADS, VARIABLE_LOADS, Step

# Each has its argument of BINARY_OP and its name before Python 3.11. A power or a left shift could take unbounded time.
_OPERATORS: dict[object, Callable[[Any, Any], Any]] = {
    key: function
    for *keys, function in [
        (0, "BINARY_ADD", operator.add),
        (1, "BINARY_AND", int.__and__),
        (2, "BINARY_FLOOR_DIVIDE", int.__floordiv__),
        (5, "BINARY_MULTIPLY", int.__mul__),
        (6, "BINARY_MODULO", int.__mod__),
        (7, "BINARY_OR", int.__or__),
        (9, "BINARY_RSHIFT", int.__rshift__),
        (10, "BINARY_SUBTRACT", int.__sub__),
        (12, "BINARY_XOR", int.__xor__),
    ]
    for key in keys
}
_FUNCTION_NAMES = ("abs", "adler32", "crc32", "encode", "len", "ord")


def evaluate_steps(
    steps: list[Step], get_variable: Callable[[str], object], get_attribute: Callable[[object, str], object]
) -> object:
    """Return the value that steps push with the present variables, or None if one of them is not supported."""
    stack: list[Any] = []
    try:
        for step in steps:
            if step.opname in LITERAL_LOADS:
                stack.append(step.argval)
            elif step.opname.startswith(VARIABLE_LOADS):
                stack.append(get_variable(step.argval))
            elif step.opname in ATTRIBUTE_LOADS:
                stack.append((getattr if type(stack[-1]) is str else get_attribute)(stack.pop(), step.argval))
            elif step.opname in ("CALL", "CALL_FUNCTION", "CALL_METHOD"):
                arguments = _pop_scalars(stack, step.argval)
                stack.append(_require_pure(stack.pop())(*arguments))
            else:
                function = _OPERATORS[step.argval if step.opname == "BINARY_OP" else step.opname]
                stack.append(function(*_pop_scalars(stack, 2)))
    except Exception:
        return None
    return stack[0] if len(stack) == 1 else None


def _pop_scalars(stack: list[Any], count: int) -> list[Any]:
    values = [stack.pop() for _ in range(count)][::-1]
    if any(type(value) not in (int, str, bytes) for value in values):
        raise TypeError("an operand is not an int, a str or bytes")
    return values


def _require_pure(function: Any) -> Any:
    is_pure = type(function) is BuiltinFunctionType and function.__name__ in _FUNCTION_NAMES
    if not (is_pure or function is int or function is str):
        raise TypeError("the callee is not known to be free of side effects")
    return function
