# An event that awaited a later one stopped its serial queue

Found by an independent tester (a model) who read [the fix of the serial order](serial-queue-overtook-an-unfinished-event.md). At `--max-concurrency 1`, the first of three
queued events called the second by its `DurableExecutionName`, directly or through a callee. The release finished all three in 75 s, out of order. With that fix none had a result after 170 s, and nothing would have ended the wait before the second one's expiry.

**Cause.** A suspended event now holds back the later ones. The search for deadlocks followed only calls, so it took the queued callee for one that can still be answered.

**Options.** Letting the awaited event overtake breaks the exact order. Naming the unfinished event in the callee's status needs its key in every watermark, because it can be in another shard.

**Fix.** A call's status has the due time of a callee that is a queued event. A suspended event whose search reaches a later event of its own serial function has found a cycle, and saves `Sandbox.Timeout`
whatever its key, since no other invocation can see that cycle. A leader of the previous release omits the field, and the event then waits until that shard has a new leader.

**Second fix.** Two serial functions whose unfinished events awaited each other's later events still had no result after 150 s, where the release took 62 s. The search of a serial event now asks each shard in turn for the event
that holds a queued one back, and goes on from there. Every such cycle contains a serial event, and a function has only one, so other callers' polls cost no more. Of the blockers in a cycle, the one with the greatest key saves the timeout.
A leader of the previous release knows no blocker, and the search then starts again.

**Tests.** `TestSerialEventThatAwaitsALaterOneSavesTheTimeoutOfADeadlock` and `TestSerialQueuesThatAwaitEachOthersLaterEventsFinish`.
