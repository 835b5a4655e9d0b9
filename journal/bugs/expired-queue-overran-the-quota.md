# The errors of an expired queue overran the quota of results

**Found by** an independent tester (a model), as [a cancellation's overrun](cancelled-queue-overran-the-quota.md). That fix left out events that expire and requests that time out. ebdd70f1 has it too.

**How it showed.** With `--result-quota`, a large queue expired, and every function got 429 until those results expired.

**Cause.** A queue takes none of the quota, but each error keeps its event. Nothing checked the space before such an error.

| Option | Verdict |
| --- | --- |
| Hold every error while under a seventeenth of the quota is free | [Tried and undone](expired-event-blocked-its-queue.md): another function's results blocked a queue. |
| Pass over the errors that wait | Tried and undone: a higher `--max-queue-age` ran them out of order. It would need a stored watermark. |
| Count the kept events against the disk only, as a queue is | It needs a second stored count for each bucket and function, and the quota would no longer bound the results. Not built. |
| **Hold an error only where its function's events stop starting anyway** | Built. |

The last had been rejected, because the events behind the error wait too. That overlooked that they did so before: no event starts once its function holds 32 times the room that is left,
or the results are an eighth beyond the quota. Saving the errors took the function past those limits, and the others with it.

**Fix.** `HasShareForEnding` applies those two limits before each error. A function is exempt below 64 MiB, as for starts, or below half of a smaller quota.
Two earlier versions gave each shard a part of what was free at the last measurement. They passed their tests, and on processes with two busy cores 170 of 200 errors of 1 MB were saved in a quota of 100 MB, in two of three runs.
The likely cause is that a store applies the shards that it follows late, so each of them saw the same room as free. The third version gave each shard an equal part of the whole share, which does not depend on that.

**It caused a regression**, which an independent tester (a model) found. 16 expired events of 4 MB fell unevenly on the shards, three errors waited with half of the quota free, and none of 64 later events ran.
The equal part now applies only if the function's results and its whole queue exceed the share, a sum that an error hardly changes. Even then, the shards may exceed their parts one at a time, in turns of 200 ms, until the store's own count reaches the share.
An unlimited turn overran the quota in two of eight runs, probably while the others were taking their parts, so a turn now gets one large error for each measurement. Eight of eight runs on two busy cores then stayed within the quota.
So an error waits for long only at the share, and otherwise for a round of turns, which takes 4.8 s with 12 shards. A store that lags by more than 200 ms can let two turns take the same room.

Nothing is passed over, so a higher `--max-queue-age` runs the remaining events in order.

Clients wait for the errors of requests, so those are limited at their admission: one function's waiting requests may take half of the free quota. The limit is the existing one of the `Enqueue` command, so it needs no cluster version.

**Tests.** `TestErrorOfAnExpiredEventTakesNoQuotaThatIsMissing`, `TestErrorsOfExpiredEventsStayInTheirFunctionsShare`, `TestEventWhoseErrorHasWaitedRunsInOrderUnderAHigherAge` and `TestRequestsWaitOnlyIfTheirErrorsWouldFitTheQuota`.
The first was an expected failure in which any lack of quota had to hold the error. It now lacks the function's share.

**Cost.** If the errors would have overrun the quota by less than an eighth or 64 MiB, the events behind them used to run while every function was refused. They now wait for room, and can expire.
A function with `--queue-timeout` gets 429 earlier near the quota. Without a quota nothing changes.

**Still open.** As with calls, a function's first 64 MiB can exceed a quota that the others have nearly filled, and so can the requests of several functions that time out together. The same tester showed both with two functions.
Without that exemption, one function's results would block the others' queues again. `TestErrorsOfTwoExpiredQueuesLeaveQuotaToOtherFunctions` is an expected failure.
