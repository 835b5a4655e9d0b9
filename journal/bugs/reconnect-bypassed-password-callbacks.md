# Copies logged in with the password of the deploy

Found by an independent tester (a model). After a rotation, 5 of 5 copies failed with `pg.Pool`, `pg.Client` and SQLAlchemy, although each had a password callback. A warm sandbox and `exec` worked.

**Cause.** pg replaces the callback by its first result, and `PQreset` repeats the first parameters. Only three formats of tokens were barriers.

**Fix.** A pool discards its idle connection, and so calls the callback in each copy. Any other connection with a callback is a barrier. See [replaced-connections](../replaced-connections.md).

**Test.** `TestCopyUsesThePasswordCallback`, also for Knex, Sequelize, `psycopg_pool` and Django, which had the same fault.
