# At a cap of 1, later events ended before an unfinished one

Found by an independent tester (a model) of calls, in two ways: the first event was suspended because its callee was paused, or it lost its host while its own function was paused.

**Cause.** The watermark passed an event at its promotion, and only the one permit kept the next from starting. In both cases the event gives that permit up.

**Fix.** A leader tracks the events that have left the backlog and have neither a result nor a retry. At a cap of 1 the earliest of them holds the shard's watermark. A new leader rebuilds that from the records, so nothing new is stored.

**Cost.** The next event is selected after the last one's result, and not during its run, which adds a message between shards to each. It also allowed [a new deadlock](serial-event-awaited-a-later-one.md).

**Test.** `TestSerialQueueStartsNoEventBeforeTheLastHasEnded`.
