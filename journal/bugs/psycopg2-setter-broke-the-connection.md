# Assigning `autocommit` broke a copy's psycopg2 connection

Found by an independent tester (a model). The setter sent `SET` on the closed socket, since only methods reconnected. Every later invocation of the sandbox failed too.

**Fix.** Every copy reconnects before its handler. See [reopened-connections](../reopened-connections.md).

**Test.** `TestConnectionIsOpenBeforeTheHandlerUsesIt`.
