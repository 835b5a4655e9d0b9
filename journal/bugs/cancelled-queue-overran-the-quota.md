# Cancelling a queue overran the quota of results

**Found by** an independent tester (a model). With `--result-quota 100MB`, `burst cancel --queued` of 240 MB of events got every function refused until those results would expire. ebdd70f1 has it too.

**Cause.** A queue takes none of the quota, but each error keeps its event for a replay. A run that leaves the queue checked the space, and an error did not.

**Fix.** The errors of cancelled events wait while they would leave less than a seventeenth of the quota, as one function's results do. Each shard gets an equal part of that room between two measurements, and counts the next event's size.
My first version left that size out, and 12 shards overran the remaining 5.6 MB with one event each.

| Not chosen | Why |
| --- | --- |
| Count a queue against the quota at admission | A paused function's queue would [stop its callers](paused-mail-stopped-the-shop.md) at the quota instead of at the disk's size. |
| Drop the events of the errors beyond the quota | They could not be replayed. |

**Cost.** Such an invocation cannot start, but is unfinished until results expire. At first an expired one [held up the events behind it](expired-event-blocked-its-queue.md). The errors of waiting requests are not held, because clients wait for them, so those can still overrun a quota. Without a quota nothing changes, except that a shard saves one error with a large event at a time.

**Tests.** `TestErrorsOfQueuedEventsLeaveQuotaToOtherFunctions` and `TestCancelledEventWaitsForQuotaAndHoldsUpNoLaterOne`.
