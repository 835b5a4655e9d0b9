"""Snapshot hooks, with the interface of the AWS Lambda module of this name."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

_Function = TypeVar("_Function", bound=Callable[..., Any])
Hook = tuple[Callable[..., Any], tuple[Any, ...], dict[str, Any]]

_before_snapshot: list[Hook] = []
_after_restore: list[Hook] = []


def register_before_snapshot(func: _Function, *args: Any, **kwargs: Any) -> _Function:
    """Call func once before the snapshot. The last one registered runs first."""
    _before_snapshot.append((func, args, kwargs))
    return func


def register_after_restore(func: _Function, *args: Any, **kwargs: Any) -> _Function:
    """Call func in each copy before its first event, in order of registration."""
    _after_restore.append((func, args, kwargs))
    return func


def get_before_snapshot() -> list[Hook]:
    """Return the before-snapshot hooks in order of registration."""
    return _before_snapshot


def get_after_restore() -> list[Hook]:
    """Return the after-restore hooks in order of registration."""
    return _after_restore
