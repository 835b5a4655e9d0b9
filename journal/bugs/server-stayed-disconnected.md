# One refused connection disabled a server's sandbox

Found by an independent tester (a model). With `--port`, 20 of 20 invocations failed after PostgreSQL had room again. Only the bootstrap's loop repeated a failed reconnect, and a server has no such loop.

**Fix.** psycopg's own check of the connection now reconnects first, so every use tries again. The first fix ended the sandbox instead, which [failed other functions](refused-reconnect-failed-every-copy.md). See [reopened-connections](../reopened-connections.md).

**Test.** `TestSandboxReconnectsAfterPostgresHasRefusedIt`.
