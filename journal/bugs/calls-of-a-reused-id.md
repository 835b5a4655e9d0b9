# The second use of an expired ID skipped its charge

**Found by** an independent tester (a model) of the core, in the fix of [call IDs after a restore](call-ids-after-a-restore.md).

**Symptom.** A periodic job with a fixed ID and event called `payment`. In its second use, 10 of 40 calls got the first use's result, and the rest had its `aws_request_id`.

**Cause.** That fix derived the IDs of calls from the caller's ID and event alone.

**Fix.** A chain's first invocation gets a chain ID, which the IDs of its calls include: the arrival time divided by the retention time, and [where that is not enough](named-call-submitted-directly.md) the shard's oldest result bucket. Calls inherit [only the period](named-callee-after-a-restore.md). An expiry always changes the bucket. A restore alone changes neither number.

**Options.** The bucket alone repeats after the restore of a backup that is older than the retention time. The period alone repeats if the clock is set back. The arrival time, as in earlier releases, changes in every retry after a restore.

**Test.** `TestSecondUseOfAnExpiredIDMakesItsCallsUnderNewIDs` failed without the fix. `TestEachUseOfAnExpiredIDHasANewChainID` checks the ledger alone.

**Cost.** About 8 bytes in each record. A retry after a restore gets new IDs if either number has changed, by default once a day: `TestRetryAfterARestoreKeepsItsChainIDAcrossPeriods` is an expected failure.

**Why that stays open.** A restored shard does not know when the lost invocation arrived. To match it, an unknown ID must get one chain ID at all times from the backup to the retry. Any two nearby times can lie in such an interval, so that chain ID could never change. But an ID whose traces have expired is unknown too, and its second use needs another. Only keeping every ID for ever satisfies both.
