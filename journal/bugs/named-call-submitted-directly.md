# After a restore, a named call that was submitted directly charged under a new key

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** `shop` called `order` by name, which called `payment`. After a restore that lacked the orders, they were submitted to `order` with the same IDs and events, and 6 of 6 payments got new keys. It needs a shard that has expired a bucket.

**Cause.** A client's invocation always had its shard's oldest bucket in its chain ID, and a named call did not. For the same reason, a client's retry changed its IDs if results had expired since the backup.

**Wrong guess.** Three requirements seemed to rule out a fix. Within one period, a named call keeps its chain ID across an expiry, a client's use of an ID changes it across an expiry, and the two are equal. But the second applies only if a result of that very period has expired, and a result outlasts its period unless the clock or the retention changes.

**Fix.** A shard records the highest period of the results that it has deleted. Only an invocation whose period is not above that gets the bucket. A second use in the first one's period therefore always has a bucket, which differs from the first one's.

**Test.** `TestNamedCallThatIsSubmittedDirectlyAfterARestoreKeepsItsChainID` and `TestRetryAfterARestoreKeepsItsChainIDAcrossAnExpiry` were expected failures. `TestUsesOfAnExpiredIDDifferInAnyOrderOfPeriods` checks the opposite requirement.

**Cost.** A few bytes in each bucket's metadata. A raised retention makes the periods' numbers lower, so a shard that has deleted results of the shorter one uses the bucket from then on, as before the fix. A clock that is set back does so until it has caught up.
