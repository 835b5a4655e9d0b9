# The autoscaling signal omitted waiting requests and counted idle retries

Found by an independent tester (a model) of a sale. 200 accepted requests on 16 slots needed "16 of 16", and 6,000 retries that were not due needed 6,000.

**Cause.** The signal summed the records in the shards' memory, which lack the queue and include retries and suspended callers.

**Fix.** Each leader reports what runs and what could use a slot now, and the gateway limits a function's sum to its cap. A paused function's waiting invocations count for nothing.
Due events are counted in the part of the queue that a leader has read, at least 128 for each shard. An exact count would scan the index for each status, and a million events do not need a million slots.

**Tests.** `TestDemandCountsTheInvocationsThatCouldUseASlot` and `TestDemandIsSummedOverShardsUpToTheCap`.
