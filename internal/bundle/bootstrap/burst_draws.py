"""Observes the entropy that initialization draws, and how it seeds the generators of the module random."""

from __future__ import annotations

import functools
import itertools
import os
import sys
import weakref
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

import burst_barriers
import burst_sites
from burst_barriers import classify_draws
from burst_patches import Forwarder, observe_calls, replace_attribute, undo_steps

_MAX_ATOMIC_DRAW_BYTES = 256  # getrandom(2) never returns a part of this many
# Every other method of a random.Random draws through these.
_DRAW_METHODS = ("random", "getrandbits")
# A _random.Random is an object header, an int and the state's words.
_STATE_OFFSET, _STATE_BYTES = object.__basicsize__ + 4, 624 * 4
_HARMLESS_SITES = burst_sites.HARMLESS_DRAWS + burst_sites.PER_REQUEST_DRAWS * (burst_barriers.MODE == "full")

_seeding_indexes = itertools.count()


class Seeding:
    """The last call that has set a generator's state."""

    def __init__(self, is_from_entropy: bool, state_hash: int | None = None) -> None:
        self.index = next(_seeding_indexes)
        self.location = burst_barriers.describe_call_site()
        # Two initializations have equal positions at the same call.
        frames = (frame for frame in burst_barriers.iterate_frames() if not burst_barriers.is_platform_frame(frame))
        self.position = hash(tuple((frame.f_lineno, frame.f_lasti) for frame in frames))
        self.is_from_entropy = is_from_entropy
        self.state_hash = state_hash
        self.has_reported_draws = False


class TrackedGenerator(NamedTuple):
    """A generator at the snapshot."""

    seeding: Seeding
    state_hash: int  # equal for equal states, also in another process
    reseed: Callable[[bytes], object]
    # The address and the length of the part of its state that any bytes can replace.
    state_span: tuple[int, int] | None = None


# The hashes of the states that were read from generators without a seed. Copying and pickling load such a state.
entropy_states: set[int] = set()
# The main process of multiprocessing and its first key, unless initialization has read that.
unread_keys: list[tuple[Any, bytes]] = []
# The random.Random objects and their seedings, by ID: a subclass may be unhashable.
_generators: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_seedings: dict[int, Seeding] = {}


def announce_draw(*_args: object) -> None:
    """Treat the caller's next step as a random draw."""
    burst_barriers.reach_barrier("draw", "a random value", _HARMLESS_SITES)


def record_entropy_state(state_hash: int) -> None:
    """Precede a read of the state of a generator without a seed. That state is a random value."""
    entropy_states.add(state_hash)
    announce_draw()


def _hash_state(generator: object) -> int:
    return hash(sys.modules["_random"].Random.getstate(generator))


def _announce_generator_draw(generator: object, *_args: object) -> None:
    if (seeding := _seedings[id(generator)]).is_from_entropy:
        announce_draw()
        seeding.has_reported_draws = True


def _draw_observed(generator: object, method: Callable[..., object], *args: object) -> object:
    _announce_generator_draw(generator)
    return method(*args)


def _remove_draw_observers(generator: object) -> None:
    for name in _DRAW_METHODS:
        if isinstance(forwarder := vars(generator).get(name), Forwarder):
            forwarder.set_target(forwarder.__wrapped__)
            del vars(generator)[name]


def _record_seeding(generator: Any, is_from_entropy: bool) -> None:
    _seedings[id(generator)] = Seeding(is_from_entropy, _hash_state(generator))
    _generators[id(generator)] = generator
    _remove_draw_observers(generator)
    for name in _DRAW_METHODS if is_from_entropy else ():
        method = getattr(generator, name)
        forwarder = Forwarder(_draw_observed, generator, method)
        vars(forwarder)["__wrapped__"] = method
        vars(generator).setdefault(name, forwarder)


def _track_random(random: ModuleType) -> None:
    shared = random._inst
    set_seed, get_state, set_state = random.Random.seed, random.Random.getstate, random.Random.setstate
    seed_from_entropy = classify_draws()(set_seed)

    def seed(self: object, a: object = None, version: int = 2) -> None:
        if burst_barriers.is_tracking:
            (seed_from_entropy if a is None else set_seed)(self, a, version)
            _record_seeding(self, a is None)
        if not burst_barriers.is_tracking:  # the report may have missed that seeding
            burst_barriers.wait_if_reported()
            set_seed(self, a, version)

    def getstate(self: object) -> object:
        if burst_barriers.is_tracking and id(self) in _generators and _seedings[id(self)].is_from_entropy:
            record_entropy_state(_hash_state(self))
        return get_state(self)

    def setstate(self: object, state: object) -> None:
        set_state(self, state)
        if burst_barriers.is_tracking:
            _record_seeding(self, _hash_state(self) in entropy_states)

    for method in (seed, getstate, setstate):
        replace_attribute(random.Random, method.__name__, method)
        replace_attribute(random, method.__name__, getattr(shared, method.__name__))
    for name in _DRAW_METHODS:
        observe_calls(random, name, functools.partial(_announce_generator_draw, shared))
    if sys.version_info < (3, 11):  # __new__ draws a seed, which __init__ then replaces
        random.Random.__new__ = staticmethod(classify_draws()(random.Random.__new__))
        undo_steps.append(lambda: delattr(random.Random, "__new__"))
    if random._urandom is not os.urandom:
        replace_attribute(random, "_urandom", os.urandom)
    undo_steps.append(lambda: list(map(_remove_draw_observers, list(_generators.values()))))
    shared.seed()


def list_generators() -> list[TrackedGenerator]:
    """Return the random.Random objects in order of creation."""
    return [_describe_generator(generator) for generator in list(_generators.values())]


def _describe_generator(generator: object) -> TrackedGenerator:
    random_class, native_class = sys.modules["random"].Random, sys.modules["_random"].Random
    has_known_layout = 0 <= native_class.__basicsize__ - (_STATE_OFFSET + _STATE_BYTES) < 8
    return TrackedGenerator(
        _seedings[id(generator)],
        _hash_state(generator),
        lambda seed: random_class.seed(generator, int.from_bytes(seed, "little")),
        (id(generator) + _STATE_OFFSET, _STATE_BYTES) if has_known_layout else None,
    )


def _observe_draws(owner: object, name: str, function: Callable[..., object] | None = None) -> None:
    """Announce each call of owner's function name, and run function in its place if one is given."""
    classified = classify_draws()(function or getattr(owner, name))

    def draw(*args: object, **kwargs: object) -> object:
        announce_draw()
        return classified(*args, **kwargs)

    replace_attribute(owner, name, draw)


def _track_multiprocessing(process: ModuleType) -> None:
    """Its import draws the process's key, which is harmless only until something reads it."""
    original, main_process = process.BaseProcess.authkey, process.current_process()
    initial_key = main_process.authkey

    def get_key(self: object) -> object:
        if burst_barriers.is_tracking and original.fget(self) is initial_key:
            announce_draw()
            unread_keys.clear()
        return original.fget(self)

    unread_keys.append((main_process, initial_key))
    process.BaseProcess.authkey = original.getter(get_key)
    undo_steps.append(lambda: setattr(process.BaseProcess, "authkey", original))


def _track_functions(module: ModuleType) -> None:
    for path in burst_sites.DRAWING_FUNCTIONS[module.__name__]:
        class_name, _, name = path.rpartition(".")
        if hasattr(owner := getattr(module, class_name) if class_name else module, name):
            _observe_draws(owner, name)


def track_entropy() -> None:
    """Observe the kernel's generator. It must precede the function's imports."""
    urandom, getrandom = os.urandom, getattr(os, "getrandom", os.urandom)

    def read_entropy(size: int, /) -> bytes:
        # os.getrandom bypasses the C library's function, at each call of which the host stops the process.
        return getrandom(size) if type(size) is int and 0 < size <= _MAX_ATOMIC_DRAW_BYTES else urandom(size)

    _observe_draws(os, "urandom", read_entropy)
    if getrandom is not urandom:
        _observe_draws(os, "getrandom")
    burst_barriers.send_mark("begin-draw-observation")


TRACKERS: dict[str, Callable[[ModuleType], None]] = {
    "multiprocessing.process": _track_multiprocessing,
    "random": _track_random,
    **dict.fromkeys(burst_sites.DRAWING_FUNCTIONS, _track_functions),
}
