# A cancellation that was repeated across `burst finalize` took later work

**Found by** an independent tester (a model), by reading. A test on the release's and the new executable then reproduced it.

**Symptom.** `cancel --queued` was acknowledged at cluster version 7, an event was queued, and the upgrade was finalized. A repeat of the request, with its change ID, cancelled that event.

**Cause.** At version 7 only the shards record a cancellation. [At version 8](../cancellation-as-state.md) only the catalog does, for which the change was still open.

**Fix.** The function's entry names the change IDs of its cancellations. A shard that has had that ID, or a later one, at version 7 keeps its backlog, and ends only the records that arrived before then.
Those may be left, because at version 7 the leader ended them in later commands. At version 8 a shard refuses a request of the earlier kind.

| Not chosen | Why |
| --- | --- |
| The catalog asks the shards first | A delayed try can reach a shard between the question and the commit. |
| A repeat does nothing in such a shard | The first try may have lost its leader before the waiting retries had their results. |

**The same for an SDK's retry.** A call of Lambda's management API that had taken effect in parts at version 7 was an edit at version 8, which the catalog refused under the same ID. Each retry got 500 with the advice to retry.
The gateway now repeats such a change in parts, as before the finalization.

**Tests.** `TestChangesThatAreRepeatedAfterTheFinalizationTakeEffectOnce` and `TestCancellationThatIsRepeatedAtClusterVersion8CoversOnlyEarlierArrivals`.
