# A copy lost the PostgreSQL setting of a stored function

Found by an independent tester (a model). Row-level security then hid the tenant's rows in 15 of 15 copies. The deploy searched function bodies for two patterns, which missed SQL-standard bodies, `EXECUTE` and quoted names.

**Fix.** A call of a stored function, a `DO` block, and a write in a database with triggers are session state. See [reopened-connections](../reopened-connections.md).

**Test.** `TestStoredCodeIsSessionState`.
