# A cancellation named the deploy's PostgreSQL session

Found by an independent tester (a model). psycopg2's `cancel` and `pg_cancel_backend` with the `processID` of `pg` did nothing, and the statement committed. psycopg2 keeps the key of its first session, and `pg` kept the old ID until its first query.

**Fix.** Every copy reconnects before its handler, and `cancel` uses the new session's key. See [reopened-connections](../reopened-connections.md).

**Test.** `TestConnectionIsOpenBeforeTheHandlerUsesIt`.
