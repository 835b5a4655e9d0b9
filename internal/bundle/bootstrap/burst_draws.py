"""Records the entropy that initialization draws, and how it seeds generators.

Before the snapshot, each wrapper is removed, or only forwards if the function has kept a reference to it.
"""

from __future__ import annotations

import functools
import importlib.util
import json
import os
import sys
import time
import weakref
from collections.abc import Callable, Sequence
from importlib.machinery import ModuleSpec
from types import BuiltinMethodType, FrameType, MethodType, ModuleType
from typing import Any, NamedTuple, cast

import burst_bytecode
import burst_origins
import burst_states
from burst_origins import CONSTANT, VARIABLE, Inputs, Seeding

# Observers get a call's result and then its arguments.
Observer = Callable[..., object]

_MAX_CALL_SITE_COUNT = 256
_MAX_DRAW_COUNT = 10_000
_RECENT_DRAW_COUNT = 8
# A trace takes ten times as long as a seeding. One stack may discard this many traced seedings.
_MAX_DISCARDED_TRACE_COUNT = 20_000
_MAX_STACK_COUNT = 10_000
_SEED_LENGTHS = range(4, 2500)
_MAX_CLOCK_SEED_AGE_SECONDS = 180
# uuid4 overwrites these bits of its draw with the version and the variant.
_UUID_BYTES, _UUID_FIXED_BITS = 16, 0xF << 76 | 0x3 << 62
# A pool is longer than any key. A call site that draws _MIN_BULK_BYTES in all is building data.
_POOL_LENGTHS = range(128, 65536 + 1)
_MIN_BULK_BYTES = 1 << 20
_MAX_ATOMIC_DRAW_BYTES = 256  # getrandom(2) never returns a part of this many
_VALUE_FUNCTIONS = ("choice", "choices", "getrandbits", "randbytes", "randint", "random", "randrange", "uniform")
_PLATFORM_PREFIXES = (os.path.dirname(os.__file__), os.path.dirname(__file__), "<frozen ")

undo_steps: list[Callable[[], object]] = []
_draw_counts: dict[str, int] = {}
_draws: list[tuple[bytes, str]] = []
_drawn_bytes: dict[str, int] = {}
_pool_lengths: dict[str, int] = {}
_saved_inputs: dict[int, Inputs] = {}  # by the hash of a state's words
# The number of seedings and the last traced one, by the code and the offset of each frame.
_stack_seedings: dict[tuple[int, ...], tuple[int, Seeding]] = {}

# The random.Random objects and their seedings, by ID: a subclass may be unhashable.
generators: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
seedings: dict[int, Seeding] = {}
# Each returns the seeding of one kind of generator, and None for other objects.
seeding_lookups: list[Callable[[Any], Seeding | None]] = [
    lambda value: seedings[id(value)] if id(value) in generators else None
]


class TrackedGenerator(NamedTuple):
    """A generator at the snapshot."""

    seeding: Seeding
    state_hash: int  # equal for generators that must get the same seed
    reseed: Callable[[bytes], object]
    # The address and the length of the part of its state that any bytes can replace.
    state_span: tuple[int, int] | None = None


class _Forwarder(functools.partial):  # type: ignore[type-arg]
    """Replaces a built-in function. Its target can change, for callers that keep a reference."""

    def __get__(self, instance: object, owner: object = None) -> _Forwarder:
        return self  # a built-in function does not bind as a method

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__dict__.get("__wrapped__"), name)

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, (self.__wrapped__,)

    def set_target(self, target: Callable[..., Any]) -> None:
        self.__setstate__((target, (), None, self.__dict__))


def replace_attribute(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """Replace a module's function or a class's method with wrapper until stop_tracking."""
    original = getattr(owner, name)
    replacement = functools.wraps(original)(wrapper if isinstance(owner, type) else _Forwarder(wrapper))
    setattr(owner, name, replacement)
    reference = weakref.ref(replacement)

    def undo() -> None:
        if isinstance(reference(), _Forwarder):
            cast(_Forwarder, reference()).set_target(original)
        if getattr(owner, name) is reference():
            setattr(owner, name, original)
            # A library such as Numba recognizes the function that it saw at import by its identity.
            if isinstance(reference(), _Forwarder):
                setattr(owner, name, reference())

    undo_steps.append(undo)


def observe_calls(owner: object, name: str, observer: Observer) -> None:
    """Call observer after each call of a function or method, until stop_tracking."""
    original = getattr(owner, name)

    def call(*args: Any, **kwargs: Any) -> Any:
        result = original(*args, **kwargs)
        observer(result, *args, *kwargs.values())
        return result

    replace_attribute(owner, name, call)


def is_platform_frame(frame: FrameType) -> bool:
    """Report whether frame is in the standard library or the bootstrap."""
    return frame.f_code.co_filename.startswith(_PLATFORM_PREFIXES)


def describe_call_site() -> str:
    """Name the innermost and outermost frames of the function, or return "" for the standard library's own draw."""
    frames: list[FrameType] = []
    frame: FrameType | None = sys._getframe()
    while frame is not None and (frames or frame.f_code.co_name != "_find_and_load"):
        if not is_platform_frame(frame):
            frames.append(frame)
        frame = frame.f_back
    task_root = os.environ.get("LAMBDA_TASK_ROOT", "") + "/"
    ends = frames[:1] + frames[1:][-1:]
    lines = [f"{end.f_code.co_filename.removeprefix(task_root)}:{end.f_lineno}" for end in ends]
    return " from ".join(dict.fromkeys(lines))


def list_frames() -> list[FrameType]:
    """Return the frames of the function's own code, innermost first."""
    frames: list[FrameType] = []
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if not is_platform_frame(frame):
            frames.append(frame)
        frame = frame.f_back
    return frames


def _count_draw() -> str:
    call_site = describe_call_site()
    if call_site in _draw_counts or len(_draw_counts) < _MAX_CALL_SITE_COUNT:
        _draw_counts[call_site] = _draw_counts.get(call_site, 0) + 1
    return call_site


def _record_bytes(data: bytes, *_args: object) -> None:
    call_site = _count_draw()
    _drawn_bytes[call_site] = _drawn_bytes.get(call_site, 0) + len(data)
    if len(data) in _POOL_LENGTHS:
        _pool_lengths[call_site] = len(data)
    if len(data) in _SEED_LENGTHS:
        _draws.append((data, call_site))
        if len(_draws) > _MAX_DRAW_COUNT + _RECENT_DRAW_COUNT:
            del _draws[_MAX_DRAW_COUNT]


def _list_numbers(data: bytes) -> list[int]:
    """SystemRandom.getrandbits drops up to 7 bits."""
    numbers = (int.from_bytes(data, "big"), int.from_bytes(data, "little"))
    return [number >> shift for number in numbers for shift in range(8)]


def _is_made_from(seed: object, data: bytes) -> bool:
    if isinstance(seed, (bytes, bytearray, str)):
        return seed == (data.hex() if isinstance(seed, str) else data)
    if (
        isinstance(seed, int)
        and len(data) == _UUID_BYTES
        and not (int.from_bytes(data, "big") ^ seed) & ~_UUID_FIXED_BITS
    ):
        return True
    return isinstance(seed, int) and seed in _list_numbers(data)


def _is_clock_reading(seed: object) -> bool:
    now = time.time()
    return isinstance(seed, (int, float)) and any(
        (now - _MAX_CLOCK_SEED_AGE_SECONDS) * scale < seed < (now + 1) * scale for scale in (1, 1e3, 1e6, 1e9)
    )


def claim_variable_seed(seed: object, draw_count: int = _MAX_DRAW_COUNT + _RECENT_DRAW_COUNT) -> bool:
    """Report whether seed is None, a clock reading or one of the last draw_count draws.

    The caller renews the generator, so such a draw leaves the report.
    """
    for data, call_site in reversed(_draws[-draw_count:]):
        if _is_made_from(seed, data):
            _draw_counts[call_site] = _draw_counts.get(call_site, 0) - 1
            return True
    return seed is None or _is_clock_reading(seed)


def select_variable_seeds(seeds: set[int]) -> set[int]:
    """Return the clock readings and the draws, which stay in the report."""
    selected = set(filter(_is_clock_reading, seeds))
    seeds_by_uuid = {seed & ~_UUID_FIXED_BITS: seed for seed in seeds}
    for data, _ in _draws if seeds else []:
        selected |= seeds.intersection(_list_numbers(data))
        if len(data) == _UUID_BYTES and (seed := seeds_by_uuid.get(int.from_bytes(data, "big") & ~_UUID_FIXED_BITS)):
            selected.add(seed)
    return selected


def find_seeding(value: Any) -> Seeding | None:
    """Return the seeding of a generator, or of the one whose method value is."""
    if type(value) is _Forwarder:
        value = value.__wrapped__
    if type(value) in (BuiltinMethodType, MethodType):
        value = value.__self__
    return next(filter(None, (lookup(value) for lookup in seeding_lookups)), None)


def get_call() -> burst_origins.Call:
    """Return the call by which the function's code has reached this one."""
    return burst_origins.Call(list_frames(), find_seeding)


def limit_tracing(trace: Callable[[], Seeding], value_inputs: Callable[[], Inputs], live_count: int) -> Seeding:
    """Call trace, or judge the seed by its value if this stack has seeded far more generators than are alive."""
    positions: list[int] = []
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        positions += id(frame.f_code), frame.f_lasti
        frame = frame.f_back
    count, last_seeding = _stack_seedings.get(stack := tuple(positions), (0, None))
    if last_seeding is None or count < _MAX_DISCARDED_TRACE_COUNT + live_count:
        seeding = trace()
        if count > 0 or len(_stack_seedings) < _MAX_STACK_COUNT:
            _stack_seedings[stack] = count + 1, seeding
        return seeding
    return last_seeding if last_seeding.inputs >= VARIABLE else Seeding(value_inputs(), last_seeding.call_site)


def trace_seeding(seed: object, live_count: int) -> Seeding:
    """Classify the seed that the function's code is passing to one of live_count generators."""
    if seed is None:
        return Seeding(VARIABLE, "")
    return limit_tracing(lambda: _trace_seed(seed), lambda: burst_origins.describe_value(seed), live_count)


def _trace_seed(seed: object) -> Seeding:
    if claim_variable_seed(seed, _RECENT_DRAW_COUNT):
        return Seeding(VARIABLE, "")
    return Seeding(burst_origins.resolve_inputs(get_call().trace_arguments(), seed), describe_call_site())


def save_state(words: tuple[int, ...], seeding: Seeding) -> None:
    """Record that the function has read the state of a generator."""
    _saved_inputs[hash(words)] = _saved_inputs.get(hash(words), CONSTANT) | seeding.inputs


def trace_loaded_state(words: tuple[int, ...]) -> Seeding:
    """Classify a state that a generator has loaded. If this process did not save it, the package must hold it."""
    inputs = _saved_inputs.get(hash(words))
    if inputs is None:
        inputs = frozenset([burst_states.describe_state(words)])
    return Seeding(inputs, describe_call_site())


def _set_seeding(generator: object, seeding: Seeding) -> None:
    previous = seedings[id(generator)] if id(generator) in generators else None
    seedings[id(generator)] = get_call().replace_seeding(previous, seeding) if previous else seeding
    generators[id(generator)] = generator


def _track_seeds(generator_class: Any) -> None:
    original = generator_class.seed

    def seed(self: object, a: object = None, version: int = 2) -> None:
        original(self, a, version)
        _set_seeding(self, trace_seeding(a, len(generators)))

    replace_attribute(generator_class, "seed", seed)


def _record_saved_state(state: Sequence[Any], generator: object) -> None:
    if id(generator) in generators:
        save_state(state[1], seedings[id(generator)])


def _record_restored_state(_result: None, generator: object, _state: object) -> None:
    _set_seeding(generator, trace_loaded_state(sys.modules["_random"].Random.getstate(generator)))


def _track_random(random: ModuleType) -> None:
    shared = random._inst
    _set_seeding(shared, Seeding(VARIABLE, ""))
    _track_seeds(random.Random)
    observe_calls(random.Random, "getstate", _record_saved_state)
    observe_calls(random.Random, "setstate", _record_restored_state)
    for name in ("seed", "getstate", "setstate"):
        replace_attribute(random, name, getattr(shared, name))
    for name in _VALUE_FUNCTIONS:
        _track_values(random, name)


def _track_values(random: ModuleType, name: str) -> None:
    """Count the first _MAX_DRAW_COUNT calls of a function of the shared generator."""
    original, call_count = getattr(random, name), 0

    def record_call(*_args: object) -> None:
        nonlocal call_count
        if seedings[id(random._inst)].inputs == VARIABLE:
            _count_draw()
        if (call_count := call_count + 1) == _MAX_DRAW_COUNT:
            forwarder.set_target(original)

    observe_calls(random, name, record_call)
    forwarder = getattr(random, name)


class _ImportObserver:
    """A finder that tracks a module once it has been executed, so that no unused module is loaded."""

    def __init__(self, trackers: dict[str, Callable[[ModuleType], None]]) -> None:
        self._trackers = trackers

    def find_spec(self, name: str, *_args: object, **_kwargs: object) -> ModuleSpec | None:
        track = self._trackers.pop(name, None)
        if track is None:
            return None
        spec = importlib.util.find_spec(name)
        self._trackers[name] = track
        if spec is not None and spec.loader is not None:
            observe_calls(spec.loader, "exec_module", lambda _result, module: self._track_once(module))
        return spec

    def _track_once(self, module: ModuleType) -> None:
        # A module of the function may have the same name.
        if module.__name__ in self._trackers and (hasattr(module, "_inst") or hasattr(module, "mtrand")):
            self._trackers.pop(module.__name__)(module)


def _track_urandom_by_syscall() -> None:
    """Bypass the C library's getrandom, at each call of which the host stops the process."""
    urandom, getrandom = os.urandom, os.getrandom

    def draw(size: int, /) -> bytes:
        data = getrandom(size) if type(size) is int and 0 < size <= _MAX_ATOMIC_DRAW_BYTES else urandom(size)
        _record_bytes(data)
        return data

    replace_attribute(os, "urandom", draw)


def start_tracking(track_numpy: Callable[[ModuleType], None]) -> None:
    """Install the wrappers. It must precede the function's imports."""
    if hasattr(os, "getrandom"):
        _track_urandom_by_syscall()
        observe_calls(os, "getrandom", _record_bytes)
    else:
        observe_calls(os, "urandom", _record_bytes)
    trackers = {"random": _track_random, "numpy.random": track_numpy}
    if random := sys.modules.get("random"):
        replace_attribute(random, "_urandom", os.urandom)
        trackers.pop("random")(random)
    finder: Any = _ImportObserver(trackers)
    sys.meta_path.insert(0, finder)
    undo_steps.append(lambda: sys.meta_path.remove(finder) if finder in sys.meta_path else None)


def stop_tracking() -> None:
    """Remove the wrappers."""
    while undo_steps:
        undo_steps.pop()()
    burst_bytecode.clear_cache()
    _saved_inputs.clear()
    _stack_seedings.clear()


def _describe_state(call_site: str) -> str:
    """Name the pool that call_site has left, or return "" if it drew single values."""
    if call_site in _pool_lengths and _drawn_bytes[call_site] < _MIN_BULK_BYTES:
        return f"a pool of {_pool_lengths[call_site]} random bytes"
    return ""


def format_call_sites(unknown_seed_sites: list[str]) -> bytes:
    """Return the body of POST /init/entropy."""
    call_sites = [call_site for call_site, count in _draw_counts.items() if call_site and count > 0]
    entries: list[object] = [{"location": site, "state": _describe_state(site)} for site in call_sites]
    entries += [{"location": site, "has_unknown_seed": True} for site in unknown_seed_sites[:_MAX_CALL_SITE_COUNT]]
    return json.dumps(entries).encode()
