"""Continues compressors and hashes whose native state predates the snapshot."""

import bz2
import hashlib
import lzma
import zlib
from typing import Any

COMPRESSORS: list[Any] = [zlib.compressobj(), bz2.BZ2Compressor(1), lzma.LZMACompressor(preset=1)]
HASHES = [hashlib.new(name) for name in ("sha256", "sha512", "sha3_256", "blake2b")]


def handler(step: int, _context: Any) -> Any:
    block = hashlib.shake_128(b"%d" % step).hexdigest(100_000).encode()
    for compressor in COMPRESSORS:
        output = compressor.compress(block)
        for digest in HASHES:
            digest.update(output)
    return [digest.hexdigest() for digest in HASHES]


handler(-1, None)
