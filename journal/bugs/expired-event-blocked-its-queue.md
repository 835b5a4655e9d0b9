# One expired event blocked its function's queue

**Found by** an independent tester (a model) of the [fix that holds errors for the quota](cancelled-queue-overran-the-quota.md), which caused it. It was never released.

**How it showed.** One function had used its share of `--result-quota`. Another had one expired event, and none of its 24 later events ran, in any shard.

**Cause.** The error waited at the head of its partition. Nothing behind it was selected, and its due time stayed the shard's watermark.

| Option | Verdict |
| --- | --- |
| Apply the limit to the function's own share | A function whose own long queue expires would still lose the events behind it. |
| Save the error without the event | It could not be replayed. |
| Pass over such records | Chosen. |

**Fix.** The leader drops the record from its cache, and skips the rest of the overdue ones by their due time, without reading them. It reads the partition from its start again
when the first of them fits the quota, or the function has changed.

**Test.** A simulation of three shards, which went with that fix.

**Limit.** A higher `--max-queue-age` lets the events run that were passed over and have no error yet. They then follow later ones, also at a cap of 1.

**That fix was replaced.** The next tester raised `--max-queue-age` after later events had passed, and the earlier ones then ran, out of order at a cap of 1. Now only the errors of a cancelled queue wait for the quota, since nothing behind them can start, and the passing is deleted.
Expired events then saved their errors at once, as in ebdd70f1, and **can overrun the quota (open)**. A limit by their function's own share [was built and undone too](expired-queue-overran-the-quota.md). Dropping their events would need a new command, and would lose their replay.
The tests are now `TestCancelledEventWaitsForQuotaAndHoldsUpNoLaterOne` and `TestExpiredEventHoldsUpNoLaterOneAndNeverRunsAfterIt`.
