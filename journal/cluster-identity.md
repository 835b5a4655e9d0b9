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
| Restore | The same, at the first start, because each disk is restored offline. The identity records a random ID of each restored disk, so a store of an earlier restore cannot pass on its history. |
| Upgrade | The directory's leader commits it. |

Announcements carry the ID, and every client states it in the TLS handshake, which covers all other streams at once. A process binds to one
cluster for life: its own store's, or else the working cluster with most of its seeds. A restore ends every epoch. Only a sole store that was
not restored takes a caller of another cluster for proof of a fork.

A disk from before the upgrade has no ID, and may be the cluster's own or another installation's. Refusing all such disks would have broken
the promise for rolled-back ones. The directory instead records the groups' terms once every store has the ID. A disk without an ID that has reached
those terms is foreign; one below them cannot lead.

Deriving an upgraded cluster's ID from its old identity was rejected, because two installations with equal flags would share it.

**Tests.** `TestDiskOfAnEarlierClusterIsIgnored`, `TestRestoredStoresDoNotJoinAnEarlierRestore`, `TestStoreOfTheOldClusterDoesNotStopARestoredSoleStore`,
`TestUpgradedClusterCommitsAnID`, `TestUpgradedClusterIgnoresAnEarlierInstallationThatCouldLead`, `TestSimulationWithLateStoresAndForeignDisks`,
`TestRouterFollowsOneCluster`, `TestNodesOfDifferentClustersDoNotConnect` and `TestRestoreEndsEveryEpoch`. The testers' five cases were rerun and pass.

**Cost.** Cluster version 4. Nodes that keep running through a restore or a new bootstrap must be restarted. A node whose first answer comes from a
store that lists under half of its seeds waits 1 s for the others. Until every store of an upgraded cluster has run the new binary, an earlier
installation's disk is not recognized.
