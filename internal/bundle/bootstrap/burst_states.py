"""Searches the package for the states that generators have loaded. Every fresh process loads such a state too."""

from __future__ import annotations

import contextlib
import functools
import os
import sys
from collections.abc import Iterable, Iterator
from typing import IO, NamedTuple

_WORD_COUNT = 4
_MIN_WORD_BITS = 25  # a shorter word could occur in a file by chance
_BLOCK_BYTES, _OVERLAP_BYTES = 1 << 20, 4096
# It bounds the sum over all states, and thereby the time that a search adds to a deploy.
_MAX_SEARCHED_BYTES = 4 << 30
_DECOMPRESSORS = {b"\x1f\x8b": "gzip", b"BZ": "bz2", b"\xfd7": "lzma", b"]\x00": "lzma"}
_ZLIB_HEADERS = (b"x\x01", b"x\x5e", b"x\x9c", b"x\xda")


class LoadedState(NamedTuple):
    """Some words of a state that no generator of this process has saved."""

    words: tuple[int, ...]


def describe_state(words: Iterable[int]) -> LoadedState:
    return LoadedState(tuple(word for word in words if word > 0 and word.bit_length() >= _MIN_WORD_BITS)[:_WORD_COUNT])


def _list_encodings(state: LoadedState) -> list[list[bytes]]:
    """Return the words as text, as in an array or a pickle, and as in an array in a pickle of protocol 2."""
    binary = [word.to_bytes((word.bit_length() + 7) // 8, "little") for word in state.words]
    return [[b"%d" % word for word in state.words], binary, [word.decode("latin-1").encode() for word in binary]]


def _list_package_files() -> list[str]:
    """The function's own files tend to be nearer to the root than those of its libraries, so they come first."""
    tree = os.walk(os.environ.get("LAMBDA_TASK_ROOT", ""))
    paths = [os.path.join(directory, name) for directory, _, names in tree for name in names]
    # A link can lead to a file that initialization has written.
    paths = [path for path in paths if not path.endswith((".so", ".pyc")) and not os.path.islink(path)]
    return sorted(paths, key=lambda path: (path.count("/"), os.path.getsize(path)))


def _read_blocks(file: IO[bytes], block_bytes: int = _BLOCK_BYTES) -> Iterator[bytes]:
    return iter(functools.partial(file.read, block_bytes), b"")


def _read_content(path: str) -> Iterator[bytes]:
    """Decompress the file if the function has imported the module for that. A damaged file is no evidence."""
    with contextlib.suppress(Exception), open(path, "rb") as file:
        header = file.peek(2)[:2]
        if module := sys.modules.get(_DECOMPRESSORS.get(header, "")):
            yield from _read_blocks(module.open(file))
        elif header == b"PK" and (zipfile := sys.modules.get("zipfile")):
            archive = zipfile.ZipFile(file)
            for member in archive.infolist():
                yield from _read_blocks(archive.open(member))
        elif header in _ZLIB_HEADERS and (zlib := sys.modules.get("zlib")):
            yield from map(zlib.decompressobj().decompress, _read_blocks(file, _OVERLAP_BYTES))
        else:
            yield from _read_blocks(file)


def select_packaged_states(states: set[LoadedState]) -> set[LoadedState]:
    """Return the states whose words are all in one block of a file of the package."""
    pending = {state: _list_encodings(state) for state in states if state.words}
    found: set[LoadedState] = set()
    searched_bytes, window = 0, b""
    for path in _list_package_files() if pending else []:
        for block in _read_content(path):
            window = window[-_OVERLAP_BYTES:] + block
            searched_bytes += len(window) * len(pending)
            for state, encodings in list(pending.items()):
                if any(all(word in window for word in words) for words in encodings):
                    found.add(state)
                    del pending[state]
            if not pending or searched_bytes > _MAX_SEARCHED_BYTES:
                return found
    return found
