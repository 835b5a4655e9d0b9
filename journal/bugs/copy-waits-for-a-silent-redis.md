# A copy waits for a silent Redis server that its handler does not use

Found by reading, during the fix of [the same fault for PostgreSQL](silent-database-failed-every-copy.md). If Redis neither accepts nor refuses, each copy with an idle client of ioredis
or node-redis starts 5 s late. The answers are right, and the wait does not count against the handler's timeout.

**Cause.** Handlers read `status` or `isReady` before any command, and a getter cannot wait, so the copy needs the outcome of one attempt first.

**Open.** Connecting in the background [rejected requests while Redis was up](ioredis-was-not-ready.md). Showing "ready" until the first command would fail the fallbacks during an outage.
A search of the loaded code, as for `processID`, cannot work for a word as common as `status`. A shorter wait would turn a slow login into a client that is not ready.

Making the idle client a barrier does not help either: each `early` sandbox then connects, and waits, in its initialization.

**Test.** `TestCopyOpensNoRedisConnectionThatItsHandlerDoesNotUse` is the expected failure.
