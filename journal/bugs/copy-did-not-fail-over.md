# A copy of psycopg 3 did not fail over to its second host

**Found by** an independent tester (a model). With `host=a,b` and the first server stopped after the deploy, each new copy failed its first request, for `psycopg_pool` and SQLAlchemy.

**Cause.** psycopg 3 gives libpq one host at a time, and a copy reconnects through libpq, which knows only the one that had answered.

**Fix.** Once a connection of psycopg 3 has had several hosts, those that initialization leaves open are barriers.

**A wrong guess.** psycopg 3 also resolves a name itself, and passes libpq the address, so a copy seemed bound to the deploy's address of a single host. It is, but that is the
name's [fixed address in the sandbox](../../docs/network.md#names), and the host resolves the name for each connection. `TestReopenedConnectionFollowsItsNameToANewAddress`
moves the name after the deploy, for an exact entry and for a wildcard. It passed without any change.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier/several_hosts`.
