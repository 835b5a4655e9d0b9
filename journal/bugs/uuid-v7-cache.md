# `crypto.randomUUIDv7` repeated in copies

**Found by** an independent tester (a model) of the clients: on Node.js 24.16, 200 invocations returned 160 distinct UUIDs.

**Cause.** It draws from the same internal cache as `randomUUID`, and only that function bypassed the cache.

**Fix.** Both bypass it. `TestNode24CopiesRenewEveryUUIDFunction` calls every export whose name begins with `randomUUID`, so it will
show the next one. The tester's case now gives 200 distinct UUIDs. Each call now draws from OpenSSL; that was not timed.
