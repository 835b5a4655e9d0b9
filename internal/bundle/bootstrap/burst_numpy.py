"""Records how initialization seeds NumPy's generators.

Their compiled methods cannot be wrapped, so this module wraps the Python functions that they call: a constructor
creates a lock, which identifies the generator, and RandomState.seed holds that lock while it converts the seed.
Every way to copy, pickle, jump or restore a generator passes through the attribute state of its bit generator.
"""

from __future__ import annotations

import functools
import gc
import numbers
import operator
import sys
import weakref
from collections.abc import Callable
from types import ModuleType, SimpleNamespace
from typing import Any

import burst_draws
import burst_fork
import burst_sequences
from burst_draws import TrackedGenerator
from burst_origins import CONSTANT, OPAQUE, VARIABLE, Inputs, Seeding, resolve_inputs

_GENERATOR_CLASSES = ("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64")
# The state in a pickle of a SeedSequence, which NumPy keeps readable across its versions.
_SEQUENCE_FIELDS = ("entropy", "n_children_spawned", "pool", "pool_size", "spawn_key")
_MAX_ENTROPY_PART_COUNT = 8
_MAX_CHILD_INDEX = 1 << 20  # a larger element of a spawn key does not come from spawn

_seedings: weakref.WeakKeyDictionary[Any, Seeding] = weakref.WeakKeyDictionary()  # by lock
# The locks of the generators whose state does not follow from their own seed sequence.
_assigned_locks: weakref.WeakSet[Any] = weakref.WeakSet()
_last_reseeded_locks: list[weakref.ref[Any]] = []  # at most one
# Whether the entropy of a generator's seed sequence is a draw or the time, by lock.
_variable_entropies: weakref.WeakKeyDictionary[Any, bool] = weakref.WeakKeyDictionary()
# The inputs of the call that has put each element above _MAX_CHILD_INDEX in a spawn key.
_spawn_key_inputs: dict[int, Inputs] = {}
# The interpreter's inline caches refer to these without owning them.
_state_properties: list[property] = []


def track_generators(numpy_random: ModuleType) -> None:
    """Install the wrappers. Without them, as in an unknown NumPy, only a seed sequence can show a constant seed."""
    base, mersenne = numpy_random.bit_generator, sys.modules.get("numpy.random._mt19937")
    lock_name = next((name for name in ("Lock", "RLock") if hasattr(base, name)), None)
    if lock_name is None or not hasattr(base, "randbits") or not hasattr(mersenne, "operator"):
        return
    shared = numpy_random.mtrand._rand
    _seedings[shared._bit_generator.lock] = Seeding(VARIABLE, "")
    last_constructor_call: object = None

    def record_construction(lock: Any) -> None:
        nonlocal last_constructor_call
        last_constructor_call = _get_caller()
        _record_construction(lock)

    def record_draw(*_args: object) -> None:
        if last_constructor_call != _get_caller():
            _record_reseeding(lambda: Seeding(VARIABLE, ""))

    def convert_seed(seed: Any) -> int:
        _record_reseeding(lambda: burst_draws.trace_seeding(seed, len(_seedings)))
        return operator.index(seed)

    def find_seeding(value: Any) -> Seeding | None:
        if issubclass(type(value), (numpy_random.Generator, numpy_random.RandomState)):
            value = value._bit_generator
        return _get_seeding(value) if issubclass(type(value), numpy_random.BitGenerator) else None

    burst_draws.observe_calls(base, lock_name, record_construction)
    burst_draws.observe_calls(base, "randbits", record_draw)
    if hasattr(base, "_coerce_to_uint32_array"):
        burst_sequences.track_constructions(base, _record_spawn_key)
    for generator_class in numpy_random.BitGenerator.__subclasses__():
        _track_state(generator_class)
    vars(mersenne)["operator"] = SimpleNamespace(**{**vars(operator), "index": convert_seed})
    burst_draws.undo_steps.append(lambda: vars(mersenne).update(operator=operator))
    burst_draws.seeding_lookups.append(find_seeding)


def _track_state(generator_class: type) -> None:
    """Observe the attribute state. setattr refuses a compiled class, so this writes to the class's dictionary."""
    (attributes,) = gc.get_referents(vars(generator_class))
    original = attributes["state"]

    def get_state(generator: Any) -> Any:
        state = original.__get__(generator)
        if attributes["state"] is not original:
            burst_draws.save_state(_list_words(state), _get_seeding(generator))
        return state

    def set_state(generator: Any, state: object) -> None:
        original.__set__(generator, state)
        if attributes["state"] is not original:
            seeding = burst_draws.trace_loaded_state(_list_words(original.__get__(generator)))
            jump_inputs = burst_draws.get_call().trace_method("jumped") or CONSTANT
            _seedings[generator.lock] = _get_seeding(generator)
            _assign_seeding(generator.lock, seeding._replace(inputs=seeding.inputs | jump_inputs))

    def install_descriptor(descriptor: object) -> None:
        attributes["state"] = descriptor
        (getattr(sys, "_clear_internal_caches", None) or sys._clear_type_cache)()

    _state_properties.append(property(get_state, set_state, doc=original.__doc__))
    install_descriptor(_state_properties[-1])
    burst_draws.undo_steps.append(lambda: install_descriptor(original))


def _list_words(state: dict[str, Any]) -> tuple[int, ...]:
    """The words of an MT19937 are those of a random.Random in the same state."""
    parts = [part.tolist() if hasattr(part, "tolist") else [part] for part in state["state"].values()]
    return tuple(word for part in parts for word in part)


def _get_caller() -> object:
    return [(id(frame.f_code), frame.f_lasti) for frame in burst_draws.list_frames()[:1]]


def _assign_seeding(lock: Any, seeding: Seeding) -> None:
    _seedings[lock] = burst_draws.get_call().replace_seeding(_seedings.get(lock), seeding)
    _assigned_locks.add(lock)


def _record_construction(lock: Any) -> None:
    _seedings[lock] = burst_draws.limit_tracing(_trace_construction, lambda: OPAQUE, len(_seedings))


def _trace_construction() -> Seeding:
    call = burst_draws.get_call()
    inputs = call.trace_method("spawn", includes_receiver=True)
    return Seeding(call.trace_arguments() if inputs is None else inputs, burst_draws.describe_call_site())


def _list_chosen_elements(spawn_key: tuple[object, ...]) -> list[int]:
    return [int(each) for each in spawn_key if isinstance(each, numbers.Integral) and int(each) > _MAX_CHILD_INDEX]


def _record_spawn_key(value: object) -> None:
    """A seed sequence converts its spawn key, which is a tuple, when it is created."""
    for element in _list_chosen_elements(value) if type(value) is tuple else []:
        if element not in _spawn_key_inputs:
            _spawn_key_inputs[element] = resolve_inputs(burst_draws.get_call().trace_arguments(), element)


def _get_spawn_key_inputs(sequence: object) -> Inputs:
    elements = _list_chosen_elements(getattr(sequence, "spawn_key", ()))
    return CONSTANT.union(*(_spawn_key_inputs.get(element, CONSTANT) for element in elements))


def _record_reseeding(get_seeding: Callable[[], Seeding]) -> None:
    """A loop reseeds one generator, so the search begins with the last one."""
    for list_references in (_last_reseeded_locks.copy, _seedings.keyrefs):
        for reference in reversed(list_references()):
            lock = reference()
            if lock is not None and (lock._is_owned() if hasattr(lock, "_is_owned") else lock.locked()):
                _last_reseeded_locks[:] = [reference]
                _assign_seeding(lock, get_seeding())
                return


def _get_seeding(generator: Any) -> Seeding:
    lock, entropy = generator.lock, getattr(generator._seed_seq, "entropy", None)
    if lock not in _variable_entropies:
        _variable_entropies[lock] = entropy is not None and burst_draws.claim_variable_seed(entropy)
    seeding = _seedings.get(lock, Seeding(OPAQUE, "numpy.random"))
    if lock in _assigned_locks:
        return seeding
    inputs = VARIABLE if _variable_entropies[lock] else resolve_inputs(seeding.inputs, entropy)
    return seeding._replace(inputs=inputs | _get_spawn_key_inputs(generator._seed_seq))


def list_generators(numpy_random: ModuleType) -> list[TrackedGenerator]:
    """Return the bit generators, and the seed sequences from which a handler could derive others."""
    found = burst_fork.find_instances(numpy_random.BitGenerator, numpy_random.RandomState, numpy_random.SeedSequence)
    legacy_states: dict[int, list[Any]] = {}  # by the ID of their bit generator
    for state in (each for each in found if isinstance(each, numpy_random.RandomState)):
        legacy_states.setdefault(id(state._bit_generator), []).append(state)
    bit_generators = [each for each in found if isinstance(each, numpy_random.BitGenerator)]
    generators = [_describe_generator(numpy_random, each, legacy_states.get(id(each), [])) for each in bit_generators]
    unused_sequence = numpy_random.mtrand._rand._bit_generator._seed_seq  # reseeding the shared generator drops it
    sequences = [each for each in found if type(each) is numpy_random.SeedSequence and each is not unused_sequence]
    variable_parts = burst_draws.select_variable_seeds(set().union(*map(_get_entropy_parts, sequences)))
    return generators + [_describe_sequence(numpy_random, each, variable_parts) for each in sequences]


def _describe_generator(numpy_random: ModuleType, generator: Any, legacy_states: list[Any]) -> TrackedGenerator:
    generator_class: type = type(generator)
    seeding = _get_seeding(generator)
    is_legacy = bool(legacy_states) and isinstance(generator, numpy_random.MT19937)
    is_known_class = any(generator_class is getattr(numpy_random, name, None) for name in _GENERATOR_CLASSES)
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
    if not is_known_class:
        return TrackedGenerator(seeding, id(generator), reseed)
    state_hash = hash((generator_class, _list_words(generator.state)))
    offset, length = _locate_state(generator_class)
    return TrackedGenerator(seeding, state_hash, reseed, (id(generator) + offset, length) if offset > 0 else None)


@functools.cache
def _locate_state(generator_class: type) -> tuple[int, int]:
    """Return the offset, or -1, and the length of the key or the state in an object of generator_class."""
    sample = generator_class(0)
    fields, ctypes = sample.state["state"], sys.modules.get("ctypes")  # NumPy imports it if it exists
    value = fields.get("key", fields.get("state"))
    state = value.to_bytes(16, "little") if isinstance(value, int) else value.tobytes()
    return ctypes.string_at(id(sample), generator_class.__basicsize__).find(state) if ctypes else -1, len(state)


def _get_entropy_parts(sequence: Any) -> set[int]:
    parts = sequence.entropy if isinstance(sequence.entropy, (list, tuple)) else [sequence.entropy]
    return {part for part in parts[:_MAX_ENTROPY_PART_COUNT] if isinstance(part, int)}


def _describe_sequence(numpy_random: ModuleType, sequence: Any, variable_parts: set[int]) -> TrackedGenerator:
    """Renew only what spawn returns: the sequence itself is a single value, from which data may have been derived."""
    fields = {name: getattr(sequence, name) for name in _SEQUENCE_FIELDS}

    def reseed(seed: bytes) -> None:
        """A key that is not empty may be in use. generate_state reads only the pool, which spawn does not read."""
        if fields["spawn_key"]:
            changes: dict[str, object] = {"n_children_spawned": (1 << 30) + (int.from_bytes(seed[:4], "little") >> 1)}
        else:
            changes = {"spawn_key": (int.from_bytes(seed, "little"),)}
        sequence.__setstate__(tuple({**fields, **changes}.values()))  # in one step, because other threads may read it

    seeding = burst_sequences.get_seeding(numpy_random.bit_generator, sequence)
    inputs = seeding.inputs | _get_spawn_key_inputs(sequence)
    if variable_parts & _get_entropy_parts(sequence):
        inputs = VARIABLE
    return TrackedGenerator(seeding._replace(inputs=inputs), hash(tuple(sequence.pool.tolist())), reseed)
