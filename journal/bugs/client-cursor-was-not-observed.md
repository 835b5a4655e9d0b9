# psycopg 3.1's ClientCursor lost a custom setting

Found by an independent tester (a model). After `SET app.tenant` at initialization, 5 of 5 copies counted 0 rows in place of 3.

**Cause.** That cursor overrides the method that was observed, and a session without observed statements counted as stateless.

**Fix.** Every cursor class of the driver is observed. A later class with its own conversion, a use of `pgconn` and an unknown version of the driver are barriers.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier`. It has psycopg 3.3, so a subclass stands for the override; the tester's script passed with 3.1.7.
