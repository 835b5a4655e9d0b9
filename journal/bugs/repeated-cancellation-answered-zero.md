# A repeated cancellation answered with a count of 0

**Found by** an independent tester (a model) of the core, by reading. The API's description stated it, although a change's first answer is meant to be final.

**How it showed.** `cancel --queued` cancelled events, its response was lost, another cancellation followed, and the client's repeat of the first reported 0.

**Cause.** Each shard kept only the count of the function's last cancellation.

**Fix.** It also keeps the 16 before that which have cancelled anything. Saving the sum in the catalog has no such limit, but costs
another commit, and loses the count if the catalog's leader fails before that commit, which is when clients repeat.

**Test.** `TestCountOfACancellationOutlastsLaterOnes`.

**Cost.** Up to about 200 bytes in a function's account, which each command of its backlog rewrites. A repeat after more than 16 further cancellations could still count too few.

**Second fix.** The catalog now also saves the sum before it answers, which costs a cancellation one more commit. The two cover each other's gap: a count that anyone has seen is final,
and the shards' counts serve a repeat whose first try failed before that commit. Only such a repeat after 16 further cancellations can count too few. `TestRepeatedCancellationGetsItsCountAfterTheShardsHaveForgottenIt` shows it.
