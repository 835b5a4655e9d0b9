# One refused connection disabled a server's sandbox

Found by an independent tester (a model). With `--port`, 20 of 20 invocations failed after PostgreSQL had room again. Only the bootstrap's loop repeated a failed reconnect, and a server has no such loop.

**Fix.** The reconnect is part of the start, and its failure ends the sandbox. See [reopened-connections](../reopened-connections.md).

**Test.** `TestRefusedPostgresConnectionFailsOnlyThatSandbox`.
