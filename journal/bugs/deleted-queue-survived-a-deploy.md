# A deleted function's queue ran on the next function of its name

Found by an independent tester (a model). While a link between stores was down, a deletion and then a deploy committed before the shards had the first. All 36 queued events ran on the new code.

**Cause.** The catalog sends only a function's latest state, and a shard cancelled the queue only on seeing it deleted.

**Fix.** [The state keeps the sequence of the last deletion](../cancellation-as-state.md).

**Test.** `TestEachCancellationAndDeletionTakesEffectOnceInAShard`, whose link skips entries.
