# A connection that its pool discarded lost its adapters

**Found by** an independent tester (a model), in [the fix that let pools discard](../replaced-connections.md), before any release had it.

**How it showed.** Initialization registered a type adapter on a pool's connection. A fresh process answered `12`, and every copy `"("` or `"111"`, without an error, for SQLAlchemy, `psycopg_pool` and `pg.Pool`.
A handler's `pool.wait()` of `psycopg_pool` also timed out and closed the pool, because nothing replaced the discarded connections.

**Cause.** Only the server was asked for a connection's state, and the object has state too.

**Fix.** These pools keep their objects, which reconnect at their first use. A connection with a password callback is a barrier. The code that reached into the three pools is deleted.
Discarding only with a callback would have kept `full` for those functions, and the wrong answer too. No list of an object's attributes can be complete.

**Cost.** Such a pool with a callback selects `early`, and so does a `pg.Pool` beside code that names `processID`. One with a built-in setting keeps `full` again. The tests' expected modes changed accordingly, and their answers did not.

**Test.** `TestPooledConnectionKeepsItsAdapters`.
