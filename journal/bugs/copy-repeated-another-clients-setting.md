# Behind PgBouncer, every copy repeated another client's setting

**Found by** an independent tester (a model) of the clients. Another client had left `default_transaction_read_only = on` on a server connection at the time of the deploy. After the pooler's restart every copy set it again, which also failed other functions.

**Cause.** The deploy took every setting of the session for the function's own.

**Fix.** A connection is a barrier if it has a setting that none of its `SET` statements or `set_config` calls names, in Python and Node.js. The five that PgBouncer makes for each client are exempt, and so are psycopg2's for its own attributes.
Dropping such a setting was rejected, because a statement need not name its own. The first version made `SET SCHEMA` and `SET SESSION CHARACTERISTICS` barriers for that reason,
as a second tester (a model) reported. They now count as names (`TestIdleClientsKeepAFullSnapshot`).

**Test.** `TestCopyRepeatsNoSettingThatItsStatementsDoNotName`.
