# A silent PostgreSQL server failed handlers that did not use it

Found by an independent tester (a model). With the postmaster stopped, 6 of 6 copies with `pg` or psycopg2 saved `Sandbox.Timeout` before their handler. No release had this fault.

**Cause.** The reconnect before the hooks had no bound.

**Fix.** A copy connects to PostgreSQL only when the function uses the connection. See [replaced-connections](../replaced-connections.md).

**Test.** `TestCopyOpensNoPostgresSessionThatItsHandlerDoesNotUse`.
