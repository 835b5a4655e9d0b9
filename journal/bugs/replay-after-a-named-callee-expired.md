# A replay charged under a new key below an expired named call

**Found by** a developer (a model), who followed a lead from an earlier test.

**Symptom.** `shop` called `order` by name, which called `payment`, and then failed. With a retention of 10 s, `burst replay shop --failed` charged 16 of 118 orders under a second key. A first run with 42 orders showed nothing. The second began slowly, so that the shards' buckets were out of phase.

**Cause.** A failure is kept for up to 1.5 retention times, so it can outlast the result of `order` in another shard. The replay began a chain of its own, always in a later period by then, and the IDs of a named callee's calls include the period.

**Fix.** Every failed event keeps its chain ID, and its replay continues that chain. The replay's own unnamed calls still get new IDs, because its invocation ID is new. The same script then charged 0 of 123 orders under a second key.

**Test.** `TestFailedEventKeepsItsChainID` failed without the fix.

**Cost.** About 10 bytes in each failed event. A failure that an earlier release saved has no chain ID, which is part of the known issue of its orders.
