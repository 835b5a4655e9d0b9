# A psycopg function that only reads failed on a standby

**Found by** an independent tester (a model) of the clients. Initialization left the driver's implicit transaction open on the primary. Once the reader's endpoint led to a standby, every copy got "cannot set transaction read-write mode during recovery".

**Cause.** The copy repeated a plain `BEGIN` with the access mode that it had had at the deploy.

**Fix.** It names a mode only if the driver has one, or if the transaction's differed from the server's default.

**Test.** `TestRepeatedTransactionHasOnlyTheAccessModeThatItsDriverAskedFor`.
