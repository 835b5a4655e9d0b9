# A charge two calls deep that ran under a second ID

**Found by** an independent tester (a model) of the core.

**Symptom.** An asynchronous `checkout` calls `order`, which calls `payment`. Its retry came after both results had expired. `order` ran again under the same ID, but `payment` under
another, so 4 of 4 orders had two idempotency keys.

**Cause.** A call's ID included its caller's arrival time, to tell apart two uses of the caller's ID. The second use of `order`'s ID was the same call, with a new arrival time.

**Fix.** A call carries the arrival time of the first invocation of its chain, the record keeps it, and IDs follow from that. Leaving the time out for derived IDs would have missed named
calls, and would have changed the IDs of unfinished invocations. A record of an earlier release has no such time, and keeps its IDs.

**Tests.** `TestCallsOfANestedInvocationFollowFromItsRoot` and `TestRetryAfterExpiryKeepsTheIDsOfAChainOfCalls` both failed without the fix. In the tester's case each order now has one key.

**Cost.** Ten bytes in a nested call's record. A host of an earlier release would derive other IDs from such a record, so the two must not run together.

**Limit.** The second use of `order` starts without the record of the first. If its call had failed once and then succeeded under the next ID, it now begins with the ID that failed.
[One request ID for all tries](charge-of-a-failed-callee.md) fixed that: `TestRepeatOfAnExpiredCalleeKeepsTheIDOfItsSecondTry`.

**Open.** An earlier release hashed the nested invocation's own arrival time, which is deleted with its result. After that no binary can derive those IDs. Holding back expiry in all
shards while any has such a retry might avoid it, and was not tried. `TestNestedInvocationOfAnEarlierReleaseKeepsTheIDsOfItsCallsAfterExpiry` is the expected failure.
