# A cluster that had grown had uneven shards

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three stores grew to 12, one at a time, and then held 1 to 4 shards each instead of 3. With quotas by the manual's formula, new IDs got 429 at 84% of the planned results.

**Cause.** The balance counted a replica of the catalog or the directory as one of a shard, and moved shards first. The oldest stores kept both of those groups, and so gave up more shards.

**Fix.** The shards are balanced alone, and then the other two groups, as the leaders already were.

**Test.** `TestGrownClusterHasEvenShards`.

**Cost.** A cluster that is uneven moves some shards at the next change of its stores. `burst finalize` and an accepted loss move none (`TestDirectoryWithUnchangedStoresMovesNoReplica`).
