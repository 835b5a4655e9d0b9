"""Records what the entropy of NumPy's seed sequences was computed from.

The compiled constructor converts the entropy and then the spawn key to words, through a function that can be wrapped.
That function does not see the sequence, so those words identify it. A child extends the words of its parent's key.
"""

from __future__ import annotations

import _thread
import contextlib
import functools
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

import burst_draws
from burst_origins import CONSTANT, Inputs, Seeding, combine_alternatives, resolve_inputs

_MAX_ORIGIN_COUNT = 8
_UNTRACED = Seeding(CONSTANT, "numpy.random.SeedSequence")

# The distinct inputs of the calls that have created equal sequences, each with its first call site.
_origins: dict[int, dict[Inputs, str]] = {}  # by _hash_words


def track_constructions(bit_generator: ModuleType, observe_value: Callable[[object], None]) -> None:
    """Install the wrapper, which also passes each converted value to observe_value."""
    original = bit_generator._coerce_to_uint32_array
    pending_entropies: dict[int, tuple[object, Any]] = {}  # each with its words, by thread ID

    def convert_value(x: object) -> Any:
        caller = sys._getframe().f_back
        is_element = caller is not None and caller.f_code is convert_value.__code__
        pending = None if is_element else pending_entropies.pop(_thread.get_ident(), None)
        words = original(x)
        observe_value(x)
        if pending and type(x) is tuple:
            _record_construction(*pending, words)
        elif not is_element:
            pending_entropies[_thread.get_ident()] = x, words
        return words

    burst_draws.replace_attribute(bit_generator, "_coerce_to_uint32_array", convert_value)


def _hash_words(entropy_words: Any, key_words: Any) -> int:
    return hash((entropy_words.tobytes(), key_words.tobytes()))


def _find_origins(entropy_words: Any, key_words: Any) -> dict[Inputs, str]:
    """Return the origins of a sequence, or of its nearest traced ancestor."""
    for length in range(len(key_words), -1, -1):
        if origins := _origins.get(_hash_words(entropy_words, key_words[:length])):
            return origins
    return {}


def _record_construction(entropy: object, entropy_words: Any, key_words: Any) -> None:
    def trace_call() -> Seeding:
        inputs = resolve_inputs(burst_draws.get_call().trace_arguments(), entropy)
        origins = _origins.setdefault(_hash_words(entropy_words, key_words), {})
        if inputs not in origins and (len(origins) < _MAX_ORIGIN_COUNT or inputs == CONSTANT):
            origins[inputs] = sys.intern(burst_draws.describe_call_site())
        return _UNTRACED  # limit_tracing only counts the calls here

    is_child = len(key_words) > 0 and (
        _find_origins(entropy_words, key_words) or burst_draws.get_call().trace_method("spawn") is not None
    )
    if not is_child:
        burst_draws.limit_tracing(trace_call, lambda: CONSTANT, 0)


def get_seeding(bit_generator: ModuleType, sequence: Any) -> Seeding:
    """Equal sequences are indistinguishable, so they are constant if any of their constructions is."""
    origins: dict[Inputs, str] = {}
    with contextlib.suppress(Exception):  # an unknown NumPy, or a list of entropy that has been changed since
        origins = _find_origins(*map(bit_generator._coerce_to_uint32_array, (sequence.entropy, sequence.spawn_key)))
    if not origins:
        return _UNTRACED
    return Seeding(functools.reduce(combine_alternatives, list(origins)), min(origins.values()))
