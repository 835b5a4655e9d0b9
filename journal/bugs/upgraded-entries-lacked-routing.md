# After the upgrade from 0.4, a retained version's qualifier got 404

Found by an independent tester (a model): 24 of 24 invocations of `NAME:VERSION`, until the function's next change.

**Cause.** The shards' entries of 0.4 list no other versions, and the catalog counted them as propagated.

**Fix.** Each new leader of the catalog has the shards [compare their tables](../function-table-sync.md). Such an entry has no sequence, so it differs.

**Test.** `TestShardGetsTheEntriesThatDifferFromItsOwn` and `TestEachLeaderHasEveryShardCompareItsFunctions`.
