"""Decodes events and encodes results as AWS Lambda's runtime does, which uses simplejson."""

from __future__ import annotations

import json
import marshal
import sys
from json.encoder import encode_basestring
from typing import Any, NoReturn

# A class statement makes a mutable heap type. The name of any other type includes its module.
_HEAP_TYPE_FLAG = 1 << 9
_CLASS_FLAGS = _HEAP_TYPE_FLAG | 1 << 8


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a JSON value")


_parse_json = json.JSONDecoder(parse_constant=_refuse_constant).decode
_format_builtin = json.JSONEncoder(ensure_ascii=False).encode


def decode_json(content: bytes) -> Any:
    """Return the value of UTF-8 JSON, which may start with a byte order mark."""
    return _parse_json(content.decode().removeprefix("\ufeff"))


def encode_json(value: object) -> bytes:
    """Return value as UTF-8 JSON, with any lone surrogate as an escape."""
    try:
        # The json module is faster, but it writes a named tuple as an array. marshal refuses
        # every subclass of a built-in container.
        marshal.dumps(value)  # type: ignore[arg-type]
        text = _format_builtin(value)
    except (TypeError, ValueError):
        text = _format_value(value, set())
    return text.encode("utf-8", "backslashreplace")


def _format_value(value: Any, ancestor_ids: set[int]) -> str:
    if isinstance(value, str):
        return encode_basestring(value)
    if isinstance(value, bytes):
        return encode_basestring(value.decode())
    if type(value) is int:
        return str(value)
    if value is None or isinstance(value, (int, float)):
        return _format_builtin(value)
    decimal = sys.modules.get("decimal")
    if decimal is not None and isinstance(value, decimal.Decimal):
        return "NaN" if value.is_nan() else str(value)

    value_id = id(value)
    if value_id in ancestor_ids:
        raise ValueError("Circular reference detected")
    ancestor_ids.add(value_id)
    if callable(getattr(value, "_asdict", None)):
        value = value._asdict()
        if not isinstance(value, dict):
            raise TypeError(f"_asdict() must return a dict, not {type(value).__name__}")
    # A comprehension would use a second stack frame for each level of nesting.
    members = []
    if isinstance(value, dict):
        for key, item in value.items():
            members.append(f"{_format_key(key)}: {_format_value(item, ancestor_ids)}")
        brackets = "{%s}"
    elif isinstance(value, (list, tuple)):
        for item in value:
            members.append(_format_value(item, ancestor_ids))
        brackets = "[%s]"
    else:
        raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")
    ancestor_ids.remove(value_id)
    return brackets % ", ".join(members)


def _format_key(key: object) -> str:
    if isinstance(key, (str, bytes)):
        return encode_basestring(key if isinstance(key, str) else key.decode())
    if key is None or isinstance(key, (int, float)):
        return f'"{_format_builtin(key)}"'
    kind = type(key)
    is_qualified = kind.__module__ != "builtins" and kind.__flags__ & _CLASS_FLAGS != _HEAP_TYPE_FLAG
    name = f"{kind.__module__}.{kind.__name__}" if is_qualified else kind.__name__
    raise TypeError(f"keys must be str, int, float, bool or None, not {name}")
