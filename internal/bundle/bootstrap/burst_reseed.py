"""Gives each restored copy its own state for the generators that a fresh process would seed differently."""

from __future__ import annotations

import functools
import json
import os
import sys
from collections.abc import Callable
from typing import Any

import burst_draws
import burst_numpy
from burst_barriers import add_barrier, classify_draws
from burst_client import Client
from burst_draws import TrackedGenerator
from burst_patches import find_library_objects

Reseeder = Callable[[], object]

_SEED_BYTES = 32
_MAX_GENERATOR_COUNT = 25_000  # the host's limit for state spans, which also bounds the fingerprints
_SEQUENCES_KEY = "sequences"

_get_random_bytes = os.urandom  # the function may replace it


def prepare_reseeders(client: Client) -> list[Reseeder]:
    """Return the functions that each copy must call, and add a barrier for each generator that they cannot renew.

    The caller must keep the functions until then: they own the memory that the host overwrites.
    A module that a copy imports later seeds itself.
    """
    generators = burst_draws.list_generators()
    numpy_random = sys.modules.get("numpy.random") if "numpy.random.mtrand" in sys.modules else None
    if numpy_random:
        generators += burst_numpy.list_generators(numpy_random)
    generators.sort(key=lambda generator: generator.seeding.index)
    sites: dict[str, list[TrackedGenerator]] = {}
    for generator in generators:
        if not generator.seeding.is_from_entropy:
            sites.setdefault(f"{generator.seeding.position:x}", []).append(generator)
    states = {key: [generator.state_hash for generator in site] for key, site in sites.items()}
    if numpy_random and (sequence_hashes := burst_numpy.hash_seed_sequences(numpy_random)):
        states[_SEQUENCES_KEY] = sequence_hashes

    variable = [generator for generator in generators if generator.seeding.is_from_entropy]
    for key, is_each_different in _compare_states(client, states).items():
        if key == _SEQUENCES_KEY:
            add_barrier("draw", "numpy.random.SeedSequence", "a seed sequence with variable entropy")
        elif is_each_different:
            variable += sites[key]
        else:
            add_barrier("draw", sites[key][0].seeding.location, "generators with both constant and variable seeds")
    for seeding, state_hash, *_ in variable:
        if state_hash != seeding.state_hash and not seeding.has_reported_draws:
            add_barrier("draw", seeding.location, "a random value from the generator that is seeded here")

    reseeders = _find_library_reseeders() + _create_reseeders(variable)
    with classify_draws():
        for reseed in reseeders:
            reseed()  # does the libraries' one-time setup, and drops cached values
    # The host replaces these in each copy, where threads and signal handlers run before the reseeders.
    spans = [generator.state_span for generator in variable if generator.state_span]
    client.post_json(b"/init/generators", spans[:_MAX_GENERATOR_COUNT])
    return reseeders


def _compare_states(client: Client, states: dict[str, list[int]]) -> dict[str, bool]:
    """Return the keys whose states were others in the first initialization, and whether each one of them differs.

    The order of constant seeds can vary, as in a loop over a set. Variable ones can overlap, as in time + index.
    """
    if not states:
        return {}
    has_details = sum(map(len, states.values())) <= _MAX_GENERATOR_COUNT
    fingerprints = {
        key: [f"{hash(tuple(sorted(hashes))):x}", *(f"{each & 0xFFFFFFFF:x}" for each in hashes if has_details)]
        for key, hashes in states.items()
    }
    _, body = client.post_json(b"/init/compare", [" ".join([key, *words]) for key, words in fingerprints.items()])
    if (lines := json.loads(body)) is None:
        return {}  # this is the first initialization, which the host discards
    reference = {key: words for key, *words in map(str.split, lines)}
    return {
        key: has_details and len(words) == len(other) and all(map(str.__ne__, words, other))
        for key, words in fingerprints.items()
        if words[:1] != (other := reference.get(key, []))[:1]
    }


def _create_reseeders(generators: list[TrackedGenerator]) -> list[Reseeder]:
    """Generators in equal states share a seed, so that they still give equal values."""
    groups: dict[int, list[Callable[[bytes], object]]] = {}
    for generator in generators:
        groups.setdefault(generator.state_hash, []).append(generator.reseed)
    return [functools.partial(_reseed_group, group) for group in groups.values()]


def _reseed_group(group: list[Callable[[bytes], object]]) -> None:
    seed = _get_random_bytes(_SEED_BYTES)
    for reseed in group:
        reseed(seed)


def _find_library_reseeders() -> list[Reseeder]:
    reseeders = _find_native_openssl_reseeders()
    if ssl := sys.modules.get("_ssl"):
        reseeders.append(lambda: ssl.RAND_add(_get_random_bytes(_SEED_BYTES), _SEED_BYTES))
    if uuid := sys.modules.get("uuid"):
        # libuuid keeps its node and clock sequence. Without it, uuid1 draws a clock sequence for each call.
        vars(uuid)["_generate_time_safe"] = None
        reseeders.append(functools.partial(_renew_uuid_node, uuid))
    for process, key in burst_draws.unread_keys:
        if process._config["authkey"] is key:
            reseeders.append(functools.partial(_renew_process_key, process))
    for scope in find_library_objects("sentry_sdk.scope", "Scope"):
        context = getattr(scope, "_propagation_context", None)
        fields = context if isinstance(context, dict) else {"parent_span_id": getattr(context, "parent_span_id", None)}
        if context is not None and not fields.get("parent_span_id"):
            reseeders.append(scope.set_new_propagation_context)
    return reseeders


def _renew_process_key(process: Any) -> None:
    process.authkey = _get_random_bytes(_SEED_BYTES)


def _renew_uuid_node(uuid: Any) -> None:
    multicast_bit = 1 << 40  # marks a node that is no hardware address
    uuid._node = int.from_bytes(_get_random_bytes(6), "little") | multicast_bit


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
