"""Gives each restored copy its own state for the generators that a fresh process would seed differently."""

from __future__ import annotations

import functools
import importlib
import json
import os
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

import burst_draws
import burst_fork
from burst_client import Client, format_post

Reseeder = Callable[[], object]

_SEED_BYTES = 32

_get_random_bytes = os.urandom  # the function may replace it
is_snapshot_prepared = False


@functools.cache
def start_tracking() -> None:
    """Observe initialization from the first call on. It must precede the function's imports."""
    burst_draws.start_tracking()
    burst_fork.track_fork_hooks()


def prepare_snapshot(client: Client) -> list[Reseeder]:
    """Report the draws that copies share, and return the functions that each copy must call.

    The search runs before the snapshot, so that a copy pays only for what the
    function uses. A module that a copy imports later seeds itself.
    """
    global is_snapshot_prepared
    is_snapshot_prepared = True
    burst_fork.begin_fork()
    burst_draws.stop_tracking()
    reseeders = _find_reseeders(client)
    for reseed in reseeders:
        reseed()  # does the libraries' one-time setup
    client.send(format_post(b"/init/entropy", burst_draws.format_call_sites()))
    client.receive_reply()
    return reseeders + burst_fork.pause_event_loops()


def _select_variable(client: Client, candidates: list[tuple[object, Reseeder]]) -> list[Reseeder]:
    """Return the reseeders of the states that differ between two initializations, which the host compares."""
    if not candidates:
        return []
    digests = [f"{hash(state):x}" for state, _ in candidates]
    client.send(format_post(b"/init/generators", json.dumps(list(set(digests))).encode()))
    head, body = client.receive_reply()
    if not head.startswith(b"HTTP/1.1 200"):
        raise RuntimeError(f"cannot compare the states of {len(digests)} random generators: {body!r}")
    variable_digests = set(json.loads(body))
    return [candidates[index][1] for index, digest in enumerate(digests) if digest in variable_digests]


def _find_reseeders(client: Client) -> list[Reseeder]:
    reseeders = _find_native_openssl_reseeders()
    for generator in list(burst_draws.variable_generators.values()):
        reseeders.append(_create_reseeder(generator))
    # The generators of one stack are compared together. With seeds such as time + index, single ones would match.
    groups: dict[tuple[str, int], list[object]] = {}
    for key, generator in list(burst_draws.unclassified_generators.items()):
        groups.setdefault((burst_draws.seed_sites[key], burst_draws.seed_stacks[key]), []).append(generator)
    candidates: list[tuple[object, Reseeder]] = []
    site_reseeders: list[tuple[str, Reseeder]] = []
    for (site, stack), group in groups.items():
        digest = hash((stack, frozenset(map(sys.modules["_random"].Random.getstate, group))))
        candidates += [(digest, _create_reseeder(generator)) for generator in group]
        site_reseeders.append((site, candidates[-1][1]))
    if ssl := sys.modules.get("_ssl"):
        reseeders.append(lambda: ssl.RAND_add(_get_random_bytes(_SEED_BYTES), _SEED_BYTES))
    if numpy_random := sys.modules.get("numpy.random"):
        reseeders += _find_numpy_reseeders(numpy_random, candidates)
    if uuid := sys.modules.get("uuid"):
        # libuuid keeps its node and clock sequence. Without it, uuid1 draws a clock sequence for each call.
        vars(uuid)["_generate_time_safe"] = None
        reseeders.append(functools.partial(_renew_uuid_node, uuid))
    selected = _select_variable(client, candidates)
    selected_ids = set(map(id, selected))
    burst_draws.derived_seed_sites &= {site for site, reseed in site_reseeders if id(reseed) not in selected_ids}
    return reseeders + selected


def _create_reseeder(generator: object) -> Reseeder:
    return functools.partial(_reseed_generator, sys.modules["random"].Random.seed, generator)


def _reseed_generator(seed: Callable[[object, int], None], generator: object) -> None:
    seed(generator, int.from_bytes(_get_random_bytes(_SEED_BYTES), "little"))


def _renew_uuid_node(uuid: Any) -> None:
    multicast_bit = 1 << 40  # marks a node that is no hardware address
    uuid._node = int.from_bytes(_get_random_bytes(6), "little") | multicast_bit


def _find_numpy_reseeders(numpy_random: ModuleType, candidates: list[tuple[object, Reseeder]]) -> list[Reseeder]:
    """Return the reseeders of the generators whose seed is known to vary, and add the others to candidates."""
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
        reseed = generator.__init__
        if id(generator) in legacy_states and isinstance(generator, numpy_random.MT19937):
            reseed = functools.partial(reseed_legacy, legacy_states[id(generator)])
        # Any call of seed clears _seed_seq.
        entropy = getattr(generator._seed_seq, "entropy", None)
        has_variable_seed = entropy is not None and burst_draws.claim_variable_seed(entropy)
        if generator is shared:
            is_variable = entropy is not None and not burst_draws.is_numpy_state_assigned
        else:
            is_variable = has_variable_seed and _has_seeded_stream(generator)
        if is_variable:
            reseeders.append(reseed)
        elif not (generator is shared and burst_draws.has_literal_numpy_seed):
            # The hash of a tuple of numbers is the same in every process, unlike that of bytes.
            candidates.append((tuple(importlib.import_module("pickle").dumps(generator.state)), reseed))
    return reseeders


def _has_seeded_stream(generator: Any) -> bool:
    """Report whether generator is a PCG whose stream shows that no state was assigned after the seeding."""
    stream = generator.state["state"].get("inc")
    return stream is not None and bool(stream == type(generator)(generator._seed_seq).state["state"]["inc"])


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
