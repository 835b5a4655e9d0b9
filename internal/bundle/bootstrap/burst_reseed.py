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
from burst_origins import VARIABLE, Seeding, is_constant, list_evidence
from burst_states import LoadedState, select_packaged_states

Reseeder = Callable[[], object]

_SEED_BYTES = 32
# A request with this many seeds stays below the host's limit.
_MAX_REQUEST_SEED_COUNT = 400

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
    function uses. A module that a copy imports later seeds itself.
    """
    global is_snapshot_prepared
    is_snapshot_prepared = True
    burst_fork.begin_fork()
    burst_draws.stop_tracking()
    reseeders, unknown_seed_sites = _find_reseeders(client)
    for reseed in reseeders:
        reseed()  # does the libraries' one-time setup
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


def _find_reseeders(client: Client) -> tuple[list[Reseeder], list[str]]:
    """Also return the call sites of the generators that are renewed only because their seed's origin is unknown."""
    reseeders = _find_native_openssl_reseeders()
    generators: list[tuple[Seeding, Reseeder]] = [
        (burst_draws.seedings[key], _create_reseeder(generator))
        for key, generator in list(burst_draws.generators.items())
    ]
    if ssl := sys.modules.get("_ssl"):
        reseeders.append(lambda: ssl.RAND_add(_get_random_bytes(_SEED_BYTES), _SEED_BYTES))
    if numpy_random := sys.modules.get("numpy.random"):
        generators += burst_numpy.list_generators(numpy_random, _get_random_bytes)
    if uuid := sys.modules.get("uuid"):
        # libuuid keeps its node and clock sequence. Without it, uuid1 draws a clock sequence for each call.
        vars(uuid)["_generate_time_safe"] = None
        reseeders.append(functools.partial(_renew_uuid_node, uuid))
    inputs = {each for seeding, _ in generators for each in list_evidence(seeding.inputs)}
    constants = _select_constant(client, [text for text in inputs if isinstance(text, str)])
    constants |= select_packaged_states({state for state in inputs if isinstance(state, LoadedState)})
    renewed = [(seeding, reseed) for seeding, reseed in generators if not is_constant(seeding.inputs, constants)]
    unknown_seed_sites = {seeding.call_site for seeding, _ in renewed if not seeding.inputs >= VARIABLE}
    return reseeders + [reseed for _, reseed in renewed], sorted(unknown_seed_sites - {""})


def _create_reseeder(generator: object) -> Reseeder:
    return functools.partial(_reseed_generator, sys.modules["random"].Random.seed, generator)


def _reseed_generator(seed: Callable[[object, int], None], generator: object) -> None:
    seed(generator, int.from_bytes(_get_random_bytes(_SEED_BYTES), "little"))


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
