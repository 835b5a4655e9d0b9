"""Observes how initialization seeds NumPy's generators, and its draws from those without a seed.

Their compiled methods cannot be wrapped, but each holds the lock that the constructor has created through a Python
function. Every way to copy, pickle, jump or restore a generator passes through the attribute state.
"""

from __future__ import annotations

import _thread
import collections
import functools
import gc
import operator
import os
import sys
from types import ModuleType, SimpleNamespace
from typing import Any

import burst_barriers
from burst_draws import Seeding, TrackedGenerator, announce_draw, entropy_states, record_entropy_state
from burst_patches import find_instances, replace_attribute, set_type_attribute, undo_steps
from burst_sites import HARMLESS_CALLERS

_GENERATOR_CLASSES = ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")

_get_random_bytes = burst_barriers.classify_draws()(os.urandom)  # before it is observed
_thread_state = _thread._local()  # new_lock and held_lock
_drawn_entropies: set[int] = set()
# The interpreter's inline caches refer to these without owning them.
_state_properties: list[property] = []


class _GeneratorLock(_thread.RLock):  # type: ignore[misc]
    """Observes one generator until the snapshot, which removes __enter__ and __exit__."""

    def __init__(self) -> None:
        self.seeding = Seeding(is_from_entropy=False)
        self.generator: Any = None
        self.is_assigned = False  # the state does not follow from the generator's seed sequence
        self.depth = 0
        self.state_hash: int | None = None  # at the last release

    def __enter__(self: Any) -> bool:  # type: ignore[override]
        if not self._is_owned():
            burst_barriers.wait_if_reported()
            self.read_initial_state()
            if (
                burst_barriers.MODE == "early"
                and self.seeding.is_from_entropy
                and not (_may_be_seeding() or _has_harmless_caller())
            ):
                announce_draw()
        self.acquire()
        self.depth += 1
        if self.depth == 1:  # NumPy 2 also takes the lock while read_initial_state holds it
            _thread_state.held_lock = self
        return True

    def __exit__(self, *_args: object) -> None:
        try:
            if self.depth == 1:
                _thread_state.held_lock = None
                self.read_initial_state()
                if self.seeding.is_from_entropy and self.generator is not None:
                    self._report_draw()
        finally:
            self.depth -= 1
            self.release()

    def _report_draw(self) -> None:
        if self.state_hash != (state_hash := _hash_state(self.generator)):
            self.state_hash, self.seeding.has_reported_draws = state_hash, True
            if not _has_harmless_caller():
                burst_barriers.add_barrier("draw", burst_barriers.describe_call_site(), "a random value")

    def assign_seeding(self, is_from_entropy: bool) -> None:
        self.seeding, self.is_assigned = Seeding(is_from_entropy), True

    def read_initial_state(self) -> None:
        """Complete self.seeding. It must precede the first draw after that seeding."""
        if self.seeding.state_hash is not None or not self._find_generator():
            return
        entropy = getattr(self.generator._seed_seq, "entropy", None)
        if not self.is_assigned and isinstance(entropy, int) and entropy in _drawn_entropies:
            self.seeding.is_from_entropy = True
        self.acquire()
        self.depth += 1
        try:
            self.state_hash = self.seeding.state_hash = _hash_state(self.generator)
        finally:
            self.depth -= 1
            self.release()

    def _find_generator(self) -> bool:
        """Search the youngest objects first, and serve all locks in one pass."""
        base_class = sys.modules["numpy.random.bit_generator"].BitGenerator
        for generation in range(3):
            for candidate in gc.get_objects(generation) if self.generator is None else ():
                if issubclass(type(candidate), base_class) and isinstance(candidate.lock, _GeneratorLock):
                    candidate.lock.generator = candidate
        return self.generator is not None


def _has_harmless_caller() -> bool:
    return any(burst_barriers.matches_site(frame, HARMLESS_CALLERS) for frame in burst_barriers.iterate_frames())


def _may_be_seeding() -> bool:
    """RandomState takes the lock to seed too. After a wrong guess, the draw is reported and the mode is exec."""
    caller = burst_barriers.find_caller()
    return (
        caller is None
        or "/numpy/random/" in caller.f_code.co_filename
        or not {"seed", "RandomState"}.isdisjoint(caller.f_code.co_names)
    )


def _track_constructors(bit_generator: ModuleType) -> None:
    lock_name, draw_bits = "Lock" if hasattr(bit_generator, "Lock") else "RLock", bit_generator.randbits

    def create_lock() -> _GeneratorLock:
        burst_barriers.wait_if_reported()
        lock = _thread_state.new_lock = _GeneratorLock()
        return lock

    def draw_entropy(bit_count: int) -> Any:
        new_lock, held_lock = vars(_thread_state).pop("new_lock", None), getattr(_thread_state, "held_lock", None)
        if held_lock is not None:
            held_lock.assign_seeding(is_from_entropy=True)
        elif new_lock is None or new_lock.seeding.position != Seeding(is_from_entropy=True).position:
            return draw_bits(bit_count)  # the function's own SeedSequence is a random value
        entropy = int.from_bytes(_get_random_bytes(bit_count // 8), "little")
        _drawn_entropies.add(entropy)
        return entropy

    replace_attribute(bit_generator, lock_name, create_lock)
    replace_attribute(bit_generator, "randbits", draw_entropy)
    undo_steps.extend(functools.partial(delattr, _GeneratorLock, name) for name in ("__enter__", "__exit__"))


def _track_assignments(numpy_random: ModuleType) -> None:
    mersenne = numpy_random._mt19937

    def convert_seed(seed: Any) -> int:
        if (held_lock := getattr(_thread_state, "held_lock", None)) is not None:
            held_lock.assign_seeding(is_from_entropy=False)
        return operator.index(seed)

    for generator_class in numpy_random.BitGenerator.__subclasses__():
        _track_state(generator_class)
    vars(mersenne)["operator"] = SimpleNamespace(**{**vars(operator), "index": convert_seed})
    undo_steps.append(lambda: vars(mersenne).update(operator=operator))


def _track_state(generator_class: type) -> None:
    original = vars(generator_class)["state"]

    def get_state(generator: Any) -> Any:
        lock = generator.lock
        if burst_barriers.is_tracking and sys._getframe(1).f_code is not _hash_state.__code__:
            lock.read_initial_state()
            if lock.seeding.is_from_entropy:
                record_entropy_state(_hash_state(generator))
        return original.__get__(generator)

    def set_state(generator: Any, state: object) -> None:
        with generator.lock:
            original.__set__(generator, state)
            if burst_barriers.is_tracking:
                generator.lock.assign_seeding(_hash_state(generator) in entropy_states)

    _state_properties.append(property(get_state, set_state, doc=original.__doc__))
    set_type_attribute(generator_class, "state", _state_properties[-1])
    undo_steps.append(lambda: set_type_attribute(generator_class, "state", original))


def _is_known_class(generator: object) -> bool:
    return type(generator).__name__ in _GENERATOR_CLASSES and type(generator).__module__.startswith("numpy.")


def _hash_state(generator: Any) -> int:
    """The result for an MT19937 is that of a random.Random in the same state."""
    if not _is_known_class(generator):
        return hash(int.from_bytes(repr(generator.state).encode(), "little"))
    parts = [part.tolist() if hasattr(part, "tolist") else [part] for part in generator.state["state"].values()]
    return hash(tuple(word for part in parts for word in part))


def list_generators(numpy_random: ModuleType) -> list[TrackedGenerator]:
    """Return the bit generators."""
    found = find_instances(numpy_random.BitGenerator, numpy_random.RandomState)
    legacy_states: dict[int, list[Any]] = {}  # by the ID of their bit generator
    for state in (each for each in found if isinstance(each, numpy_random.RandomState)):
        legacy_states.setdefault(id(state._bit_generator), []).append(state)
    bit_generators = [each for each in found if isinstance(each, numpy_random.BitGenerator) and each.lock]
    return [_describe_generator(numpy_random, each, legacy_states.get(id(each), [])) for each in bit_generators]


def hash_seed_sequences(numpy_random: ModuleType) -> list[int]:
    """Identify the sequences that the function itself refers to. The others are replaced with their generators."""
    owner_counts = collections.Counter(id(each._seed_seq) for each in find_instances(numpy_random.BitGenerator))
    sequences: list[Any] = [
        object(),
        *find_instances(numpy_random.SeedSequence),
    ]  # nothing else refers to the first one
    counts = [sys.getrefcount(each) - owner_counts[id(each)] for each in sequences]
    kept = [each for index, each in enumerate(sequences) if counts[index] > counts[0] and each.pool is not None]
    return [hash(tuple(each.pool.tolist())) for each in kept]


def _get_seeding(generator: Any) -> Seeding:
    lock = generator.lock
    if not isinstance(lock, _GeneratorLock):
        return Seeding(is_from_entropy=False)  # it is kept if it is constant, and otherwise a barrier
    lock.generator = generator
    lock.acquire()  # another thread reports its draw before it releases the lock
    lock.read_initial_state()
    lock.release()
    return lock.seeding


def _describe_generator(numpy_random: ModuleType, generator: Any, legacy_states: list[Any]) -> TrackedGenerator:
    seeding = _get_seeding(generator)
    is_legacy = bool(legacy_states) and isinstance(generator, numpy_random.MT19937)
    is_known_class = _is_known_class(generator)
    from_buffer = sys.modules["numpy"].frombuffer

    def reseed_legacy(seed: bytes) -> None:
        # An integer seed has only 32 bits, and no seed is ten times slower. This also drops a cached normal deviate.
        for state in legacy_states:
            state.seed(from_buffer(seed, "uint32"))

    def reinitialize(seed: bytes) -> None:
        generator.__init__(*[int.from_bytes(seed, "little")] * is_known_class)  # another class may take no seed
        for state in legacy_states:
            state.set_state({**state.get_state(legacy=False), "has_gauss": 0})

    reseed = reseed_legacy if is_legacy else reinitialize
    state_hash = _hash_state(generator)
    offset, length = _locate_state(generator.__class__) if is_known_class else (-1, 0)
    return TrackedGenerator(seeding, state_hash, reseed, (id(generator) + offset, length) if offset > 0 else None)


@functools.cache
def _locate_state(generator_class: type) -> tuple[int, int]:
    """Return the offset, or -1, and the length of the key or the state in an object of generator_class."""
    sample = generator_class(0)
    fields, ctypes = sample.state["state"], sys.modules.get("ctypes")  # NumPy imports it if it exists
    value = fields.get("key", fields.get("state"))
    state = value.to_bytes(16, "little") if isinstance(value, int) else value.tobytes()
    return ctypes.string_at(id(sample), generator_class.__basicsize__).find(state) if ctypes else -1, len(state)


TRACKERS = {"numpy.random.bit_generator": _track_constructors, "numpy.random": _track_assignments}
