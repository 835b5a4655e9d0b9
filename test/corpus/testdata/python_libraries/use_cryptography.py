"""Signs and encrypts with keys that were loaded before the snapshot."""

from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

SIGNING_KEY = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))
CIPHER = AESGCM(bytes(32))


def handler(step: int, _context: Any) -> Any:
    return CIPHER.encrypt(step.to_bytes(12, "little"), SIGNING_KEY.sign(b"%d" % step), None).hex()
