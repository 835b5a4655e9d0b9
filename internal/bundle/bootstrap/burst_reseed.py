"""Gives each restored copy its own state for the generators that a fresh process would seed differently."""

from __future__ import annotations

import functools
import json
import os
import sys
from collections.abc import Callable
from typing import Any

import burst_draws
import burst_fork
import burst_numpy
from burst_client import Client, format_post
from burst_draws import TrackedGenerator
from burst_origins import VARIABLE, Seeding, is_constant, list_evidence
from burst_states import LoadedState, select_packaged_states

Reseeder = Callable[[], object]

_SEED_BYTES = 32
# A request with this many seeds stays below the host's limit.
_MAX_REQUEST_SEED_COUNT = 400
_MAX_STATE_SPAN_COUNT = 25_000  # the host's limit
# A _random.Random is an object header, an int and the state's words.
_STATE_OFFSET, _STATE_BYTES = object.__basicsize__ + 4, 624 * 4

_get_random_bytes = os.urandom  # the function may replace it
is_snapshot_prepared = False


@functools.cache
def start_tracking() -> None:
    """Observe initialization from the first call on. It must precede the function's imports."""
    burst_draws.start_tracking(burst_numpy.track_generators)
    burst_fork.track_fork_hooks()


def prepare_snapshot(client: Client) -> list[Reseeder]:
    """Report the draws that copies share, and return the functions that each copy must call.

    The search runs before the snapshot, so that a copy pays only for what the
    function uses. A module that a copy imports later seeds itself. The caller must
    keep the functions until then: they own the memory that the host overwrites.
    """
    global is_snapshot_prepared
    is_snapshot_prepared = True
    burst_fork.begin_fork()
    burst_draws.stop_tracking()
    generators = _find_variable_generators(client)
    reseeders = _find_library_reseeders() + _create_reseeders(generators)
    for reseed in reseeders:
        reseed()  # does the libraries' one-time setup, and drops cached values
    _report_state_spans(client, generators)
    unknown_seed_sites = _list_unknown_seed_sites(generators)
    client.send(format_post(b"/init/entropy", burst_draws.format_call_sites(unknown_seed_sites)))
    client.receive_reply()
    return burst_fork.list_thread_pool_updates() + reseeders + burst_fork.pause_event_loops()


def _select_constant(client: Client, texts: list[str]) -> set[object]:
    """Return the seeds that the host finds in the function's settings or files."""
    constants: set[object] = set(texts)
    for start in range(0, len(texts), _MAX_REQUEST_SEED_COUNT):
        client.send(format_post(b"/init/seeds", json.dumps(texts[start : start + _MAX_REQUEST_SEED_COUNT]).encode()))
        head, body = client.receive_reply()
        if not head.startswith(b"HTTP/1.1 200"):
            raise RuntimeError(f"cannot classify the seeds of {len(texts)} random generators: {body!r}")
        constants -= set(json.loads(body))
    return constants


def _report_state_spans(client: Client, generators: list[TrackedGenerator]) -> None:
    """Have the host replace the states in each copy, where threads and signal handlers run before the reseeders."""
    spans = [generator.state_span for generator in generators if generator.state_span][:_MAX_STATE_SPAN_COUNT]
    client.send(format_post(b"/init/generators", json.dumps(spans).encode()))
    client.receive_reply()


def _find_variable_generators(client: Client) -> list[TrackedGenerator]:
    generators = [
        _describe_generator(generator, burst_draws.seedings[key])
        for key, generator in list(burst_draws.generators.items())
    ]
    if numpy_random := sys.modules.get("numpy.random"):
        generators += burst_numpy.list_generators(numpy_random)
    inputs = {each for generator in generators for each in list_evidence(generator.seeding.inputs)}
    constants = _select_constant(client, [text for text in inputs if isinstance(text, str)])
    constants |= select_packaged_states({state for state in inputs if isinstance(state, LoadedState)})
    return [generator for generator in generators if not is_constant(generator.seeding.inputs, constants)]


def _list_unknown_seed_sites(generators: list[TrackedGenerator]) -> list[str]:
    """Return the call sites of the generators that are renewed only because their seed's origin is unknown."""
    return sorted({each.seeding.call_site for each in generators if not each.seeding.inputs >= VARIABLE} - {""})


def _describe_generator(generator: object, seeding: Seeding) -> TrackedGenerator:
    native_class = sys.modules["_random"].Random
    reseed = functools.partial(_reseed_generator, sys.modules["random"].Random.seed, generator)
    has_known_layout = 0 <= native_class.__basicsize__ - (_STATE_OFFSET + _STATE_BYTES) < 8
    span = (id(generator) + _STATE_OFFSET, _STATE_BYTES) if has_known_layout else None
    return TrackedGenerator(seeding, hash(native_class.getstate(generator)), reseed, span)


def _reseed_generator(set_seed: Callable[[object, int], None], generator: object, seed: bytes) -> None:
    set_seed(generator, int.from_bytes(seed, "little"))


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
    return reseeders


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
