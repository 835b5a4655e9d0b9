# A shard that started again had no pause, canary or alias

Found by two independent testers (models). After the accepted loss of every replica, half of 120 new IDs ran a paused function, got 404 for an alias, or missed a canary.

**Cause.** The founder built each function's entry with its own code, which predated routing.

**Fix.** That code is deleted. The shard [gets the catalog's entries](../function-table-sync.md) before it serves.

**Test.** `TestShardThatStartsAgainHasRoutingAndNoPastSchedule`.
