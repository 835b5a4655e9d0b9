# A connection with the runtime client's local address became the Runtime API's in every copy

Found by a developer (a model), as one failure in about 260 restored snapshots of the tests of [unawaited work](../unawaited-initialization.md).

**Symptom.** A copy's bootstrap exited with `EAGAIN` from its blocking connection to the Runtime API.

**Cause.** The checkpoint identified that connection by its local address alone. Linux gives one local port to connections with different peers, and a
sandbox has about 4,500 ephemeral ports. Both sockets were then restored as duplicates of the Runtime API's, so the function's client shared its
`O_NONBLOCK` flag with the bootstrap, and could read events or write into that connection.

**Fix.** The peer's address must match too. It costs nothing. An affected snapshot needs a new deploy.

**Test.** `TestConnectionWithTheLocalAddressOfTheRuntimeClientIsClosed` forces the port, and fails with the same `EAGAIN` without the fix. The original
snapshot was not kept, so its ports are inferred.
