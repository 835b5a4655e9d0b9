# A repeated cancellation took invocations that it had spared, or that came later

Found by an independent tester (a model), without a fault. `--all` was acknowledged, an invocation started, `--queued` was acknowledged, and a repeat of the first request killed that invocation.
A repeat of `--queued` also took the retry of a run that it had spared. For a deleted function, any repeat got 404.

**Cause.** A shard kept only the time of its last cancellation, and swept the records again for each repeat.

**Fix.** [The cancellation is a change in the catalog](../cancellation-as-state.md), which a shard applies at one position of its log.

**Tests.** `TestEachCancellationAndDeletionTakesEffectOnceInAShard` and `TestRepeatedCancellationSparesLaterInvocationsAndKeepsItsAnswer`.
