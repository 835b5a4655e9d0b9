"""Gives each restored copy its own state for the generators that a fresh process would seed differently."""

from __future__ import annotations

import functools
import os
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

import burst_draws
import burst_fork

_SEED_BYTES = 32

_get_random_bytes = os.urandom  # the function may replace it


def start_tracking() -> None:
    """Observe initialization. It must precede the function's imports."""
    burst_draws.start_tracking()
    burst_fork.track_fork_hooks()


def prepare_snapshot() -> tuple[list[Callable[[], object]], bytes]:
    """Return the functions that each copy must call, and the body of POST /init/entropy.

    The search runs before the snapshot, so that a copy pays only for what the
    function uses. A module that a copy imports later seeds itself.
    """
    burst_fork.begin_fork()
    burst_draws.stop_tracking()
    reseeders = _find_reseeders()
    for reseed in reseeders:
        reseed()  # does the libraries' one-time setup
    return reseeders + burst_fork.pause_event_loops(), burst_draws.format_call_sites()


def _find_reseeders() -> list[Callable[[], object]]:
    reseeders = _find_native_openssl_reseeders()
    for generator in list(burst_draws.variable_generators.values()):
        reseeders.append(functools.partial(_reseed_generator, sys.modules["random"].Random.seed, generator))
    if ssl := sys.modules.get("_ssl"):
        reseeders.append(lambda: ssl.RAND_add(_get_random_bytes(_SEED_BYTES), _SEED_BYTES))
    if numpy_random := sys.modules.get("numpy.random"):
        reseeders += _find_numpy_reseeders(numpy_random)
    if uuid := sys.modules.get("uuid"):
        # libuuid keeps its node and clock sequence. Without it, uuid1 draws a clock sequence for each call.
        vars(uuid)["_generate_time_safe"] = None
        reseeders.append(functools.partial(_renew_uuid_node, uuid))
    return reseeders


def _reseed_generator(seed: Callable[[object, int], None], generator: object) -> None:
    seed(generator, int.from_bytes(_get_random_bytes(_SEED_BYTES), "little"))


def _renew_uuid_node(uuid: Any) -> None:
    multicast_bit = 1 << 40  # marks a node that is no hardware address
    uuid._node = int.from_bytes(_get_random_bytes(6), "little") | multicast_bit


def _find_numpy_reseeders(numpy_random: ModuleType) -> list[Callable[[], object]]:
    from_buffer = sys.modules["numpy"].frombuffer

    def reseed_legacy(state: Any) -> None:
        # An integer seed has only 32 bits, and no seed is ten times slower. This also drops a cached normal deviate.
        state.seed(from_buffer(_get_random_bytes(_SEED_BYTES), "uint32"))

    found = burst_fork.find_instances(numpy_random.BitGenerator, numpy_random.RandomState)
    legacy_states = {id(state._bit_generator): state for state in found if isinstance(state, numpy_random.RandomState)}
    shared = numpy_random.mtrand._rand._bit_generator
    reseeders: list[Callable[[], object]] = []
    for generator in found:
        if not isinstance(generator, numpy_random.BitGenerator):
            continue
        is_variable = _has_variable_seed(generator)
        if not (is_variable or (generator is shared and not burst_draws.has_constant_numpy_seed)):
            continue
        if id(generator) in legacy_states and isinstance(generator, numpy_random.MT19937):
            reseeders.append(functools.partial(reseed_legacy, legacy_states[id(generator)]))
        else:
            reseeders.append(generator.__init__)
    return reseeders


def _has_variable_seed(generator: Any) -> bool:
    entropy = getattr(generator._seed_seq, "entropy", None)
    if entropy is None or not burst_draws.claim_variable_seed(entropy):
        return False
    # The stream of a PCG generator shows whether its state was assigned after the seeding.
    stream = generator.state["state"].get("inc")
    return stream is None or bool(stream == type(generator)(generator._seed_seq).state["state"]["inc"])


def _find_native_openssl_reseeders() -> list[Callable[[], object]]:
    """Cover the OpenSSL libraries that extensions such as psycopg2 have loaded."""
    with open("/proc/self/maps", encoding="utf-8", errors="surrogateescape") as maps:
        paths = {line[line.index("/") :].rstrip("\n") for line in maps if "/libssl" in line}
    if "_ssl" in sys.modules:
        paths = {path for path in paths if not path.startswith("/usr/lib/")}
    if not paths:
        return []

    import ctypes

    libraries = [ctypes.CDLL(path) for path in sorted(paths)]
    return [library.RAND_poll for library in libraries if hasattr(library, "RAND_poll")]
