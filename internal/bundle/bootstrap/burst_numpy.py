"""Records how initialization seeds NumPy's generators.

Their compiled classes cannot be wrapped, so this module wraps the Python functions that they call: a constructor
creates a lock, which identifies the generator, and RandomState.seed holds that lock while it converts the seed.
"""

from __future__ import annotations

import functools
import operator
import sys
import weakref
from collections.abc import Callable
from types import ModuleType, SimpleNamespace
from typing import Any

import burst_draws
import burst_fork
from burst_draws import Seeding
from burst_origins import CONSTANT, OPAQUE, VARIABLE, resolve_inputs

_SEED_BYTES = 32

_seedings: weakref.WeakKeyDictionary[Any, Seeding] = weakref.WeakKeyDictionary()  # by lock
# The locks of the generators whose state does not follow from their own seed sequence.
_assigned_locks: weakref.WeakSet[Any] = weakref.WeakSet()
# The seeding of a state that was unpickled or assigned. It is constant unless a renewed generator has the same stream.
_LOADED = Seeding(CONSTANT, "")
_saved_seedings: dict[object, Seeding] = {}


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

    def record_saved_state(*_args: object) -> None:
        _saved_seedings[_get_stream(shared._bit_generator)] = _get_seeding(shared._bit_generator)

    def record_restored_state(*_args: object) -> None:
        _assign_seeding(shared._bit_generator.lock, _saved_seedings.get(_get_stream(shared._bit_generator), _LOADED))

    def find_seeding(value: Any) -> Seeding | None:
        if issubclass(type(value), (numpy_random.Generator, numpy_random.RandomState)):
            value = value._bit_generator
        return _get_seeding(value) if issubclass(type(value), numpy_random.BitGenerator) else None

    burst_draws.observe_calls(base, lock_name, record_construction)
    burst_draws.observe_calls(base, "randbits", record_draw)
    burst_draws.observe_calls(numpy_random, "get_state", record_saved_state)
    burst_draws.observe_calls(numpy_random, "set_state", record_restored_state)
    vars(mersenne)["operator"] = SimpleNamespace(**{**vars(operator), "index": convert_seed})
    burst_draws.undo_steps.append(lambda: vars(mersenne).update(operator=operator))
    burst_draws.seeding_lookups.append(find_seeding)


def _get_caller() -> object:
    return [(id(frame.f_code), frame.f_lasti) for frame in burst_draws.list_frames()[:1]]


def _assign_seeding(lock: Any, seeding: Seeding) -> None:
    _seedings[lock] = seeding
    _assigned_locks.add(lock)


def _record_construction(lock: Any) -> None:
    call, call_site = burst_draws.get_call(), burst_draws.describe_call_site()
    if "numpy/random/_pickle.py" in call_site:
        _assign_seeding(lock, _find_copied_seeding() or _LOADED)
    elif (inputs := call.trace_receiver("jumped")) is not None:
        _assign_seeding(lock, Seeding(inputs, call_site))
    else:
        inputs = call.trace_receiver("spawn")
        _seedings[lock] = Seeding(call.trace_arguments() if inputs is None else inputs, call_site)


def _find_copied_seeding() -> Seeding | None:
    """Return the seeding of the generator that the module copy is duplicating, if it is."""
    frame = sys._getframe().f_back
    while frame is not None and (frame.f_code.co_name, frame.f_globals.get("__name__")) != ("_reconstruct", "copy"):
        frame = frame.f_back
    return burst_draws.find_seeding(frame.f_locals.get("x")) if frame else None


def _record_reseeding(get_seeding: Callable[[], Seeding]) -> None:
    for reference in reversed(_seedings.keyrefs()):
        lock = reference()
        if lock is not None and (lock._is_owned() if hasattr(lock, "_is_owned") else lock.locked()):
            _assign_seeding(lock, get_seeding())
            return


def _get_stream(generator: Any) -> object:
    """Return a part of the state that is equal in a generator and in its copy."""
    state = generator.state.get("state", {})
    part: Any = next((state[name] for name in ("inc", "key", "state") if name in state), None)
    return hash(part.tobytes()) if hasattr(part, "tobytes") else part


def _get_seeding(generator: Any) -> Seeding:
    seeding = _seedings.get(generator.lock, Seeding(OPAQUE, "numpy.random"))
    if generator.lock in _assigned_locks:
        return seeding
    entropy = getattr(generator._seed_seq, "entropy", None)
    return seeding._replace(inputs=resolve_inputs(seeding.inputs, entropy))


def _get_final_seeding(generator: Any) -> Seeding:
    entropy = getattr(generator._seed_seq, "entropy", None)
    has_variable_entropy = entropy is not None and burst_draws.claim_variable_seed(entropy)
    seeding = _get_seeding(generator)
    if has_variable_entropy and seeding is _LOADED and _has_seeded_stream(generator):
        return Seeding(VARIABLE, "")  # NumPy 2 pickles the seed sequence too
    if generator.lock in _assigned_locks:
        return seeding
    if entropy is not None and _has_seeded_stream(generator) is False:
        return _LOADED
    return Seeding(VARIABLE, "") if has_variable_entropy else seeding


def _has_seeded_stream(generator: Any) -> bool | None:
    """Report whether the stream of a PCG is that of its seed sequence. Return None for another generator."""
    stream = generator.state.get("state", {}).get("inc")
    return None if stream is None else bool(stream == type(generator)(generator._seed_seq).state["state"]["inc"])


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
    seedings = [(each, _get_final_seeding(each)) for each in found if isinstance(each, numpy_random.BitGenerator)]
    originals = {_get_stream(generator): seeding for generator, seeding in seedings if seeding is not _LOADED}
    generators: list[tuple[Seeding, Callable[[], object]]] = []
    for generator, seeding in seedings:
        reseed = generator.__init__
        if id(generator) in legacy_states and isinstance(generator, numpy_random.MT19937):
            reseed = functools.partial(reseed_legacy, legacy_states[id(generator)])
        generators.append((originals.get(_get_stream(generator), seeding) if seeding is _LOADED else seeding, reseed))
    return generators
