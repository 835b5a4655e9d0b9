# A refused reconnect failed functions that did not need the connection

Found by an independent tester (a model), before a release had it. While PostgreSQL refused the role, 20 of 20 invocations saved `Runtime.AfterRestoreError`. Half were of handlers
that answer without the database if it is down. The others had a hook that replaces the connection with new credentials, so after a rotation they would have failed until the next deploy.
With `--snapshot exec`, and with the previous release, all 20 were right.

**Cause.** The reconnect before the hooks treated its failure as one of initialization, which the function could neither catch nor avoid.

**Fix.** The connection stays suspended, and its next use reconnects or gets the driver's error. See [reopened-connections](../reopened-connections.md).

**Tests.** `TestFunctionMayHandleARefusedPostgresConnection`. `TestSandboxReconnectsAfterPostgresHasRefusedIt` again requires that the same sandbox recovers, now also for servers and for psycopg2's setters.
