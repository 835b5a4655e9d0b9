# Clusters without an identity

**Found by** two independent testers (models), of the durability path and of the operator's tools.

**Symptoms.** One disk from an earlier installation or restore overwrote the other two (23 to 60 of 60 results). Gateways followed a foreign
store at a member's address. A trial restore stopped the live cluster, and a store of the old cluster made restored stores exit at every start.

**Cause.** The identity was the first `--stores`, the shard count and the backup's ID, so every repetition of the manual had the same one.
Only the stream between stores checked it. A restored catalog also kept the live hosts' epochs.

**Fix.** Each cluster has a random ID.

| Origin | Who draws it |
| --- | --- |
| Bootstrap | The listed store with the lowest name, once all have answered that they are empty. An empty store joins the cluster of most listed stores. |
| Restore | The same, at the first start, because each disk is restored offline. It waits for the stores of the restore, whatever its `--stores` lists (`TestRestoredStoreThatListsOnlyItselfWaitsForTheOthers`). The identity records a random ID of each restored disk, so a store of an earlier restore cannot pass on its history. |
| Upgrade | The directory's leader commits it. |

Announcements carry the ID, and every client states it in the TLS handshake, which covers all other streams at once. A process binds to one
cluster for life: its own store's, or else the working cluster with most of its seeds. A restore ends every epoch. Only a sole store that was
not restored takes a caller of another cluster for proof of a fork.

A disk from before the upgrade has no ID, and may be the cluster's own or another installation's. It is accepted until every store has saved the ID,
and refused from then on. A first attempt refused only those whose terms had reached the terms of the upgrade, on the premise that the others could not lead.
An independent tester (a model) showed that such a disk catches up, because its terms and indexes match the real log's. It was outvoted, but served once one of its
two rivals stopped: 8 of 120 results got 404. That second step was a bug of its own, so an outvoted replica now stays so while a rival is down
(`TestOutvotedReplicaDoesNotServeWhenARivalGoesDown`).

Deriving an upgraded cluster's ID from its old identity was rejected, because two installations with equal flags would share it.

**Tests.** `TestDiskOfAnEarlierClusterIsIgnored`, `TestRestoredStoresDoNotJoinAnEarlierRestore`, `TestStoreOfTheOldClusterDoesNotStopARestoredSoleStore`,
`TestUpgradedClusterCommitsAnID`, `TestUpgradedClusterIgnoresAnEarlierInstallation`, `TestSimulationWithLateStoresAndForeignDisks`,
`TestRouterFollowsOneCluster`, `TestNodesOfDifferentClustersDoNotConnect` and `TestRestoreEndsEveryEpoch`. The testers' six cases were rerun and pass.

**Cost.** Cluster version 4. Nodes that keep running through a restore or a new bootstrap must be restarted. A node whose first answer comes from a
store that lists under half of its seeds waits 1 s for the others. Until every store of an upgraded cluster has run the new binary, an earlier
installation's disk is not recognized. After that, a store's own disk from before the upgrade no longer catches up, and must be emptied.
