# A pool fills with connections that the snapshot closes

**Finder:** an independent tester (a model) of the wait for threads' requests.

**Symptom:** with `psycopg_pool.ConnectionPool(url)` at module level, the first 4 invocations of each copy saved `OperationalError`: 12 of 24. Before the wait existed, it
was 9 of 24 with 2 ms for each reply of the server, and 0 of 24 with 40 ms.

**Cause:** the pool's threads log in during the wait, and by default it does not check a connection at checkout. A login that the snapshot interrupted used to be retried in each copy.

**No fix.** The relay cannot tell a login from a query, and a copy cannot resume the server's session. Without the wait, every invocation of a function with a background request fails,
which is worse. The advice to use a pool was wrong for this one: the manual now advises a pool that checks connections at checkout, or opening it in an after-restore hook (0 of 24 errors).

**Test:** `TestUnawaitedConnectionIsUsableInACopy` is the expected failure for connections that are opened during a wait.
