# The second use of an expired ID skipped its charge

**Found by** an independent tester (a model) of the core, in the fix of [call IDs after a restore](call-ids-after-a-restore.md).

**Symptom.** A periodic job with a fixed ID and event called `payment`. In its second use, 10 of 40 calls got the first use's result, and the rest had its `aws_request_id`.

**Cause.** That fix derived the IDs of calls from the caller's ID and event alone.

**Fix.** A chain's first invocation gets a chain ID, which the IDs of its calls include: the shard's oldest result bucket, and the arrival time divided by the retention time. Calls inherit [only the period](named-callee-after-a-restore.md). An expiry always changes the bucket. A restore alone changes neither number.

**Options.** The bucket alone repeats after the restore of a backup that is older than the retention time. The period alone repeats if the clock is set back. The arrival time, as in earlier releases, changes in every retry after a restore.

**Test.** `TestSecondUseOfAnExpiredIDMakesItsCallsUnderNewIDs` failed without the fix. `TestEachUseOfAnExpiredIDHasANewChainID` checks the ledger alone.

**Cost.** About 8 bytes in each record. A retry after a restore gets new IDs if either number has changed, by default three times a day: `TestRetryAfterARestoreKeepsItsChainIDAcrossAnExpiry` is an expected failure. No rule can close that without keeping every ID for ever, because a restored shard knows nothing of the lost invocation, and an expired one leaves no trace either.
