"""Draws from the common ID, token and crypto libraries, at import too. Timestamps are cut from the values."""

import ctypes
import time
from collections.abc import Callable
from typing import Any

import bcrypt
import bson
import faker
import jwt
import nacl.public
import numpy
import pyotp
import shortuuid
from Cryptodome.Random import get_random_bytes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from passlib import pwd

with open("key.pem", "rb") as key_file:
    SIGNING_KEY = load_pem_private_key(key_file.read(), None)
# As in the wheel of cryptography, this OpenSSL is linked statically and exports nothing.
PRIVATE_OPENSSL = ctypes.CDLL("./private_openssl.so")
PRIVATE_OPENSSL.draw.restype = ctypes.c_uint64
SPAWNING_GENERATOR = numpy.random.default_rng()

GENERATORS: dict[str, Callable[[], object]] = {
    "bcrypt": bcrypt.gensalt,
    "bson": lambda: str(bson.ObjectId())[8:],
    "cryptography": lambda: ec.generate_private_key(ec.SECP256R1()).private_numbers().private_value,
    "faker": faker.Faker().sha256,
    "numpy default_rng": numpy.random.default_rng().random,
    "numpy default_rng from the clock": numpy.random.default_rng(time.time_ns()).random,
    "numpy Philox": numpy.random.Generator(numpy.random.Philox()).random,
    "numpy RandomState": numpy.random.RandomState().normal,  # leaves a cached deviate
    "numpy normal": numpy.random.normal,
    "numpy spawn": lambda: SPAWNING_GENERATOR.bit_generator._seed_seq.spawn(1)[0].generate_state(2),
    "passlib": pwd.genword,
    "pycryptodome": lambda: get_random_bytes(16),
    "pyjwt": lambda: jwt.encode({}, SIGNING_KEY, "PS256"),
    "pynacl": lambda: bytes(nacl.public.PrivateKey.generate()),
    "pyotp": pyotp.random_base32,
    "shortuuid": shortuuid.uuid,
    "static OpenSSL": PRIVATE_OPENSSL.draw,
}


def handler(_event: Any, _context: Any) -> dict[str, str]:
    return {name: str(generate()) for name, generate in GENERATORS.items()}


handler(None, None)
