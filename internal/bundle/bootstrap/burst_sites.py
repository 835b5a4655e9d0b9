"""The library call sites that are no barrier. docs/randomness.md lists them.

A site is DIRECTORY/, FILE or FILE:FUNCTION, at any depth of the package. It matches a call that it makes directly or
through the standard library, but not one that a callback of the function makes. MODULE:<compiled> matches the
initialization of a compiled module, which has no frame.
"""

from __future__ import annotations

# Copies may share these draws, or the library or burst_reseed replaces them in each copy.
HARMLESS_DRAWS = (
    # A name in the sandbox's private /tmp. The generator is replaced at a new process ID.
    "tempfile.py",
    # The seed of NumPy's shared generator.
    "numpy.random.mtrand:<compiled>",
    # The counter and the process value of ObjectId. The latter is replaced at a new process ID.
    "bson/objectid.py:ObjectId",
    "bson/objectid.py:_random_bytes",
    # Names that need only be unique within the process.
    "billiard/process.py:__init__",
    "joblib/parallel.py",
    "opentelemetry/context/__init__.py:create_key",
    "redis/connection.py:__init__",
    "rich/style.py",
)

# These draws belong to one request or span, which has ended by a full snapshot. An early one precedes them.
PER_REQUEST_DRAWS = (
    # amz-sdk-invocation-id, idempotency tokens and the jitter of retries.
    "botocore/endpoint.py",
    "botocore/handlers.py:generate_idempotent_uuid",
    "botocore/retries/",
    "botocore/retryhandler.py",
    # Multipart boundaries, digest nonces and the jitter of retries.
    "httpx/_auth.py",
    "httpx/_multipart.py",
    "redis/backoff.py",
    "requests/auth.py",
    "urllib3/filepost.py",
    "urllib3/util/retry.py",
    # SCRAM nonces, and the jitter of a connection's lifetime.
    "psycopg_pool/base.py",
    "scramp/core.py",
    # The IDs of spans and events. Each copy replaces the trace ID of Sentry's scopes.
    "opentelemetry/sdk/trace/id_generator.py",
    "sentry_sdk/",
    # A fork hook replaces service.instance.id.
    "opentelemetry/sdk/resources/__init__.py:detect",
)

# These functions return random values without a draw that Python code makes.
DRAWING_FUNCTIONS = {
    "_ssl": ("RAND_bytes", "RAND_pseudo_bytes"),  # Python 3.12 has removed the second
    "bson.objectid": ("ObjectId._random",),
    "cryptography.hazmat.primitives.asymmetric.dsa": ("generate_private_key",),
    "cryptography.hazmat.primitives.asymmetric.ec": ("generate_private_key",),
    "cryptography.hazmat.primitives.asymmetric.ed25519": ("Ed25519PrivateKey.generate",),
    "cryptography.hazmat.primitives.asymmetric.ed448": ("Ed448PrivateKey.generate",),
    "cryptography.hazmat.primitives.asymmetric.rsa": ("generate_private_key",),
    "cryptography.hazmat.primitives.asymmetric.x25519": ("X25519PrivateKey.generate",),
    "cryptography.hazmat.primitives.asymmetric.x448": ("X448PrivateKey.generate",),
    "uuid": ("uuid1",),
}

# The import of these modules reads the clock or the process ID, and puts neither in a request or a seed.
HARMLESS_CLOCK_IMPORTS = (
    "bson/",
    "dateutil/",
)

# These functions connect in native code.
CONNECTING_FUNCTIONS = (
    "psycopg/connection.py:connect",
    "psycopg/connection_async.py:connect",
    "psycopg2/__init__.py:connect",
)

# Nothing that these functions draw at any depth outlives them, except as an example in a docstring.
HARMLESS_CALLERS = ("scipy/stats/_distribution_infrastructure.py:_generate_example",)
