# After an accepted loss, a deleted queue ran on the name's next function

**Found by** an independent tester (a model), by reading. It was reproduced on the two state machines, and not on a cluster.

**Symptom.** A replica misses a function's deletion and a new deploy of its name, and `burst accept-loss` makes it the shard. The deleted events are queued again, for the new code.

**Cause.** The deletion's sequence is in the function's row, which the catalog removes once every shard has it and the versions are retired. The next deploy starts a row without it.

**Fix.** From cluster version 8, a first deploy records its own sequence. A shard whose current version is older has missed a deletion, and carries it out. Recording that deploy as a deletion would have been shorter, but would also act on
shards that have had the real one.

**Test.** `TestDeployAfterAForgottenDeletionCancelsTheEarlierQueue`. The deploys of `TestEachCancellationAndDeletionTakesEffectOnceInAShard` now have the latest version too.

**Limit.** A function that was created before `burst finalize` has no such record.
