# A direct call of `_ssl.RAND_bytes` could pass unseen

**Found by** the author of [the classified draws](../classified-draws.md) (a model), by reading. It was not reproduced, because no Python with a static OpenSSL and without symbols was at hand. With a shared OpenSSL, the host saw the draw and selected `exec`.

**Cause.** The wrapper was on `ssl.RAND_bytes`, and in such a Python the host cannot tell a draw from the interpreter's other reads of its process ID. `ssl.RAND_pseudo_bytes`, which exists up to Python 3.11, had no wrapper either.

**Fix.** The wrappers are on the functions of `_ssl`, from which `ssl` imports them. A direct call now selects `early`.

**Test.** "private OpenSSL" in `TestPythonDrawSelectsAnEarlySnapshotAndIsNamed`.
