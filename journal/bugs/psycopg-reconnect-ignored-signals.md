# No timeout of the handler ended psycopg's reconnect

**Found by** an independent tester (a model) of the clients. While PostgreSQL neither answered nor refused, a handler with `signal.alarm(1)` and a fallback saved `Sandbox.Timeout` in every new copy.

**Cause.** The copy reconnected with libpq's blocking `PQreset` and `PQexec`, during which Python runs no signal handler. psycopg 3 itself waits in Python.

**Fix.** For psycopg 3, the reset and its setup statement use libpq's asynchronous calls, and `connect_timeout` is applied as psycopg does. After an exception the connection is left broken,
or else the rollback at the end of a `with` block would begin the same wait again. psycopg2 blocks in its own calls too, and is unchanged.

**Test.** `TestSignalInterruptsTheReconnectOfPsycopg`.

**Left.** gevent's timeouts still do not end the wait. Yielding would let a second greenlet reset the same connection.
