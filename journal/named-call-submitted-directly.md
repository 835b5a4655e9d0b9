# After a restore, a named call that is submitted directly charges under a new key (open)

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** `shop` called `order` by name, which called `payment`. After a restore that lacked the orders, they were submitted to `order` with the same IDs and events, and 6 of 6 payments got new keys. It needs a shard that has expired a bucket.

**Cause.** A client's invocation has its shard's oldest bucket in its chain ID, and a named call does not.

**Why it is open.** Within one period, three requirements conflict: a named call keeps its chain ID across an expiry, a client's use of an ID changes it across an expiry whatever the clocks say, and the two are equal. Giving the bucket to named calls would charge twice after an expiry. Taking it from clients' invocations would skip a new order's charge after a clock was set back. No code change was tried.

**Test.** `TestNamedCallThatIsSubmittedDirectlyAfterARestoreKeepsItsChainID` is an expected failure.
