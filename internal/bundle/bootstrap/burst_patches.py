"""Wraps functions of the interpreter and of libraries during initialization.

At the snapshot, each wrapper is removed, or only forwards if the function has kept a reference to it.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import importlib.util
import sys
import weakref
from collections.abc import Callable
from importlib.machinery import ModuleSpec
from types import FrameType, ModuleType
from typing import Any, cast

from burst_barriers import classify_draws

undo_steps: list[Callable[[], object]] = []


class Forwarder(functools.partial):  # type: ignore[type-arg]
    """Replaces a built-in function. Its target can change, for callers that keep a reference."""

    def __get__(self, instance: object, owner: object = None) -> Forwarder:
        """Do not bind as a method, like a built-in function."""
        return self

    def __getattr__(self, name: str) -> Any:
        """Return the attribute of the replaced function."""
        return getattr(self.__dict__.get("__wrapped__"), name)

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle the replaced function."""
        return functools.partial, (self.__wrapped__,)

    def set_target(self, target: Callable[..., Any]) -> None:
        """Forward later calls to target."""
        self.__setstate__((target, (), None, self.__dict__))


def replace_attribute(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """Replace a module's function or a class's method with wrapper until remove_patches."""
    original = getattr(owner, name)
    is_method = isinstance(owner, type) and not hasattr(original, "__self__")
    replacement = functools.wraps(original)(wrapper if is_method else Forwarder(wrapper))
    setattr(owner, name, replacement)
    reference = weakref.ref(replacement)

    def undo() -> None:
        if isinstance(reference(), Forwarder):
            cast(Forwarder, reference()).set_target(original)
        if getattr(owner, name) is reference():
            setattr(owner, name, original)
            # A library such as Numba recognizes the function that it saw at import by its identity.
            if isinstance(reference(), Forwarder):
                setattr(owner, name, reference())

    undo_steps.append(undo)


def observe_calls(owner: object, name: str, observer: Callable[..., object]) -> None:
    """Pass the positional arguments of each call of a function or method to observer, before that call."""
    original = getattr(owner, name)

    def call(*args: Any, **kwargs: Any) -> Any:
        observer(*args)
        return original(*args, **kwargs)

    replace_attribute(owner, name, call)


def observe_attribute(owner: type, name: str, observer: Callable[[Any, FrameType], object]) -> None:
    """Pass the instance and the caller's frame to observer before each access to an attribute, in copies too."""

    def get_value(instance: object) -> object:
        if name not in vars(instance):
            raise AttributeError(name)
        observer(instance, sys._getframe(1))
        return vars(instance)[name]

    def set_value(instance: object, value: object) -> None:
        observer(instance, sys._getframe(1))
        vars(instance)[name] = value

    setattr(owner, name, property(get_value, set_value, lambda instance: vars(instance).pop(name)))


def set_type_attribute(owner: type, name: str, value: object) -> None:
    """Write to the dictionary of a compiled class, which setattr refuses. The caller must keep the old value alive."""
    (attributes,) = gc.get_referents(vars(owner))
    attributes[name] = value
    (getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache)()


def find_instances(*types: type) -> list[Any]:
    """Search the whole heap, which only a deploy may do."""
    gc.unfreeze()
    return [candidate for candidate in gc.get_objects() if issubclass(type(candidate), types)]


def find_library_objects(module_name: str, class_name: str) -> list[Any]:
    """Return the instances of a class, without importing its module."""
    library_class = getattr(sys.modules.get(module_name), class_name, None)
    return find_instances(library_class) if isinstance(library_class, type) else []


class _ImportObserver:
    def __init__(self, trackers: dict[str, Callable[[ModuleType], None]]) -> None:
        self.trackers = trackers

    def find_spec(self, name: str, *_args: object, **_kwargs: object) -> ModuleSpec | None:
        track = self.trackers.pop(name, None)
        if track is None:
            return None
        spec = importlib.util.find_spec(name)
        self.trackers[name] = track
        if spec is not None and spec.loader is not None:
            replace_attribute(spec.loader, "exec_module", functools.partial(self._execute, spec.loader.exec_module))
        return spec

    def _execute(self, exec_module: Callable[[ModuleType], None], module: ModuleType) -> None:
        # The module random seeds its shared generator, which its tracker then takes over.
        with classify_draws() if module.__name__ == "random" else contextlib.nullcontext():
            exec_module(module)
        self.track_module(module)

    def track_module(self, module: ModuleType) -> None:
        if track := self.trackers.get(module.__name__):
            with contextlib.suppress(AttributeError):  # a module of the function may have the same name
                track(module)
                del self.trackers[module.__name__]


def track_imports(trackers: dict[str, Callable[[ModuleType], None]]) -> None:
    """Pass each named module to its tracker once it has been executed, so that no unused module is loaded."""
    finder: Any = _ImportObserver(trackers)
    for name in trackers.keys() & sys.modules.keys():
        finder.track_module(sys.modules[name])
    sys.meta_path.insert(0, finder)
    undo_steps.append(lambda: sys.meta_path.remove(finder) if finder in sys.meta_path else None)
    undo_steps.append(trackers.clear)  # an early snapshot can interrupt an import


def remove_patches() -> None:
    """Remove the wrappers."""
    while undo_steps:
        undo_steps.pop()()
