# After an accepted loss, shards ran replaced and deleted code

Found by two independent testers (models). One of five stores was down during a deploy, a deletion and `--url off`, and two others then lost their disks. After `burst accept-loss`, 22 of 120 new IDs ran the replaced version,
32 ran the deleted function, and 5 to 7 passed the closed URL. The status was healthy.

**Cause.** The shard continued from the lagging replica's function table, and the catalog had marked every change as propagated.

**Fix.** The shard [compares its table with the catalog's](../function-table-sync.md) before it serves.

**Test.** `TestShardThatContinuesFromALaggingReplicaHasTheCurrentFunctions`.
