# A copy of psycopg 3 did not fail over to its second host

**Found by** an independent tester (a model). With `host=a,b` and the first server stopped after the deploy, each new copy failed its first request, for `psycopg_pool` and SQLAlchemy.

**Cause.** psycopg 3 gives libpq one host at a time, and a copy reconnects through libpq, which knows only the one that had answered.

**Fix.** Once a connection of psycopg 3 has had several hosts, those that initialization leaves open are barriers. By reading, it also resolves names itself, so a copy keeps the deploy's address of a single host. That was not tried.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier/several_hosts`.
