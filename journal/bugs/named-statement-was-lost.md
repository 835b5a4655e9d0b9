# A named statement of pg did nothing in a copy

Found by an independent tester (a model). `client.query({name})` returned no rows and no error in 5 of 5 copies.

**Cause.** Only statements of SQL's `PREPARE` counted as session state. pg then prepared an empty text under the name.

**Fix.** Every prepared statement is session state, except those that psycopg names itself and prepares again.

**Test.** `TestConnectionWithoutAKnownEquivalentIsABarrier`.
