# A copy lost a statement that pgx had prepared under the function's name

**Found by** an independent tester (a model) of the clients. After `Conn().Prepare(ctx, "get_price", sql)` on a pool's only connection, every copy got a syntax error for `get_price`.

**Cause.** Every named `Parse` was assumed to be repeated by the client. pgx repeats only those that it has named itself.

**Fix.** Any other name is session state, and so a barrier, unless `AfterConnect` prepares it.

**Tests.** `TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot/named_statement`, and `TestStatementsThatMayLeaveSessionStateAreRecognized`.
