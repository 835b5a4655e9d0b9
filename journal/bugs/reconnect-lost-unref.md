# A reopened connection kept the event loop running

Found by an independent tester (a model). With `allowExitOnIdle`, 4 of 4 callback handlers timed out after their write had committed. No release had this fault.

**Cause.** The new socket of an idle client was referenced, although the pool had called `unref` on the old one.

**Fix.** The pool discards that client. A held client of pg or ioredis carries the flag over to its new socket. See [replaced-connections](../replaced-connections.md).

**Test.** `TestUnreferencedConnectionKeepsNoCopyRunning`.
