# ioredis was not ready during a copy's first command

Found by an independent tester (a model). That command began the reconnect, so a concurrent one that checked `status` was rejected.

**Fix.** Every copy reconnects before its handler. See [reopened-connections](../reopened-connections.md).

**Test.** `TestConnectionIsOpenBeforeTheHandlerUsesIt`.
