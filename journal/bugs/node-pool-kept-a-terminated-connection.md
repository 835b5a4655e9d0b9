# A Node.js pool used a connection that its server had terminated between invocations

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `pg_terminate_backend`, the next invocation of a reused sandbox failed with `CONNECTION_CLOSED` under Postgres.js 3.4.5, 3.4.7 and 4.4.0. With the first two, later ones hung. A plain process answered all 24 queries.

**Cause.** The bootstrap ran the event loop twice before a handler, which suffices for a bare FIN. PostgreSQL sends an error first, and libuv reads that and the end of the stream in separate turns. The socket was destroyed by then, but its `close` event was still to come.

**Fix.** Four turns. In a plain Node.js 20, with and without TLS, the event came after two turns for a bare FIN, at most three for a short message, and at most four for 200 kB. The sandbox then answered all 24 too.
Node.js has no cheap sign that a turn has found no input, so the count is fixed. The cost is two more polls in a reused sandbox, which was not timed.

**Test.** `TestNodeHandlerSeesTheCloseOfAConnectionThatEndedWithAMessage`.
