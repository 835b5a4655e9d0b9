"""Records how initialization seeds NumPy's generators.

Their compiled methods cannot be wrapped, so this module wraps the Python functions that they call: a constructor
creates a lock, which identifies the generator, and RandomState.seed holds that lock while it converts the seed.
Every way to copy, pickle, jump or restore a generator passes through the attribute state of its bit generator.
"""

from __future__ import annotations

import functools
import gc
import operator
import sys
import weakref
from collections.abc import Callable
from types import ModuleType, SimpleNamespace
from typing import Any

import burst_draws
import burst_fork
from burst_origins import CONSTANT, OPAQUE, VARIABLE, Seeding, resolve_inputs

_SEED_BYTES = 32

_seedings: weakref.WeakKeyDictionary[Any, Seeding] = weakref.WeakKeyDictionary()  # by lock
# The locks of the generators whose state does not follow from their own seed sequence.
_assigned_locks: weakref.WeakSet[Any] = weakref.WeakSet()
# Whether the entropy of a generator's seed sequence is a draw or the time, by lock.
_variable_entropies: weakref.WeakKeyDictionary[Any, bool] = weakref.WeakKeyDictionary()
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
        _record_reseeding(lambda: burst_draws.trace_seeding(seed))
        return operator.index(seed)

    def find_seeding(value: Any) -> Seeding | None:
        if issubclass(type(value), (numpy_random.Generator, numpy_random.RandomState)):
            value = value._bit_generator
        return _get_seeding(value) if issubclass(type(value), numpy_random.BitGenerator) else None

    burst_draws.observe_calls(base, lock_name, record_construction)
    burst_draws.observe_calls(base, "randbits", record_draw)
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
    call = burst_draws.get_call()
    inputs = call.trace_method("spawn", includes_receiver=True)
    _seedings[lock] = Seeding(call.trace_arguments() if inputs is None else inputs, burst_draws.describe_call_site())


def _record_reseeding(get_seeding: Callable[[], Seeding]) -> None:
    for reference in reversed(_seedings.keyrefs()):
        lock = reference()
        if lock is not None and (lock._is_owned() if hasattr(lock, "_is_owned") else lock.locked()):
            _assign_seeding(lock, get_seeding())
            return


def _get_seeding(generator: Any) -> Seeding:
    lock, entropy = generator.lock, getattr(generator._seed_seq, "entropy", None)
    if lock not in _variable_entropies:
        _variable_entropies[lock] = entropy is not None and burst_draws.claim_variable_seed(entropy)
    seeding = _seedings.get(lock, Seeding(OPAQUE, "numpy.random"))
    if lock in _assigned_locks:
        return seeding
    return seeding._replace(inputs=VARIABLE if _variable_entropies[lock] else resolve_inputs(seeding.inputs, entropy))


def list_generators(
    numpy_random: ModuleType, get_random_bytes: Callable[[int], bytes]
) -> list[tuple[Seeding, Callable[[], object]]]:
    """Return the seeding of each generator, with the function that renews it."""
    from_buffer = sys.modules["numpy"].frombuffer

    def reseed_legacy(state: Any) -> None:
        # An integer seed has only 32 bits, and no seed is ten times slower. This also drops a cached normal deviate.
        state.seed(from_buffer(get_random_bytes(_SEED_BYTES), "uint32"))

    found = burst_fork.find_instances(numpy_random.BitGenerator, numpy_random.RandomState)
    legacy_states = {id(state._bit_generator): state for state in found if isinstance(state, numpy_random.RandomState)}
    generators: list[tuple[Seeding, Callable[[], object]]] = []
    for generator in (each for each in found if isinstance(each, numpy_random.BitGenerator)):
        reseed = generator.__init__
        if id(generator) in legacy_states and isinstance(generator, numpy_random.MT19937):
            reseed = functools.partial(reseed_legacy, legacy_states[id(generator)])
        generators.append((_get_seeding(generator), reseed))
    return generators
