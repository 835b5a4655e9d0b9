# Waiting retries made requests time out on idle hosts

Found by an independent tester (a model) of calls. With 1,024 retries waiting in a shard, 200 of 200 requests of a function with `--queue-timeout` saved `Platform.QueueTimeout`.

**Cause.** That limit bounds the retries in memory, and stopped both classes of the queue, although only an event can add a retry.

**Fix.** It applies to events alone. Retries that are due no longer count toward the long queue either, which would have stopped the requests in the same way.

**Test.** `TestWaitingRetriesStopOnlyEvents`.
