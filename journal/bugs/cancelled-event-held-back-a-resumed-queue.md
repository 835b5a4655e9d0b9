# An event that was cancelled during a pause held back the resumed queue

**Found by** the independent checker (a model), by reading two histories. Its checker has no rule on how long an event waits.

**How it showed.** After `burst pause`, a queued event, its cancellation by ID, further events and `burst resume`, those started 56 s late on an idle cluster, 2 of 2. Nothing was lost. In the release they took 0.1 s.

**Cause.** The cancelled event stayed in its partition's cached head, so that shard's watermark stayed at its due time, and the other shards waited for it. The resumption served only the partitions that the ledger lists, and that one was empty.
[Without polling](../waiting-without-polling.md), only the timer of a minute looked at it again.

**Fix.** A change of a function also serves its cached partitions that have a head, which drops such items.

**Test.** `TestEventThatWasCancelledDuringAPauseDelaysNoOtherShard`. The checker's script then showed 0.1 s at most.
