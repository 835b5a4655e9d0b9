"""Gives a copy's process ID to the modules that would refuse to work under another one than they have saved.

They fear a fork, which loses threads and shares descriptors, and a copy does neither. Every other module sees that
the ID has changed, because many renew their state then. See journal/bugs/process-id-guards-failed-in-copies.md.
"""

from __future__ import annotations

import functools
import os
import sys
from collections.abc import Callable
from typing import Any

from burst_barriers import add_barrier
from burst_patches import replace_attribute

_get_process_id = os.getpid
# The one object that all reads of each source file have got.
_process_ids: dict[str, int] = {}


def track_reads() -> None:
    """Make each file's saved IDs one object, which a copy can overwrite wherever the file has put it."""

    def read_process_id() -> int:
        process_id, caller = _get_process_id(), sys._getframe().f_back
        shared_id = _process_ids.setdefault(caller.f_code.co_filename if caller else "", process_id)
        return shared_id if shared_id == process_id else process_id

    replace_attribute(os, "getpid", read_process_id)


def has_guard(source: bytes) -> bool:
    """Report whether source asserts that a value equals the process ID, or raises as soon as it differs."""
    import ast

    def has_comparison(test: ast.expr, operator: type[ast.cmpop]) -> bool:
        return any(
            isinstance(node, ast.Compare) and isinstance(node.ops[0], operator) and "getpid" in ast.dump(node)
            for node in ast.walk(test)
        )

    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Assert) and has_comparison(node.test, ast.Eq):
            return True
        if isinstance(node, ast.If):
            for operator, branch in ((ast.NotEq, node.body), (ast.Eq, node.orelse)):
                if branch and isinstance(branch[-1], ast.Raise) and has_comparison(node.test, operator):
                    return True
    return False


def _is_guarded(path: str) -> bool:
    if sys.getrefcount(_process_ids[path]) <= 2:  # the dictionary and the argument
        return False
    try:
        with open(path, "rb") as file:
            return has_guard(file.read())
    except (OSError, SyntaxError, ValueError):
        return False


def list_updates() -> list[Callable[[], object]]:
    """Return the functions that write a copy's ID into the saved objects."""
    paths = [path for path in list(_process_ids) if _is_guarded(path)]
    if not paths:
        return []
    # The interpreter shares its objects for small integers.
    if ctypes := all(int(str(_process_ids[path])) is not _process_ids[path] for path in paths) and _import_ctypes():
        # A process ID is below 2 ** 22, so it is the one digit of 30 bits that follows the object's header.
        digits = [ctypes.c_uint32.from_address(id(_process_ids[path]) + int.__basicsize__) for path in paths]
        return [functools.partial(_write_process_id, digit) for digit in digits]
    add_barrier("state", paths[0], "a saved process ID that the module compares with the current one")
    return []


def _import_ctypes() -> Any:
    try:
        import ctypes
    except ImportError:
        return None
    return ctypes if sys.int_info.bits_per_digit == 30 else None


def _write_process_id(digit: Any) -> None:
    digit.value = _get_process_id()
