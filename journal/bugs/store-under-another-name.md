# A store that started under another name deleted its replicas

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All stores ran for 8 s with intact disks and other names, as after a reboot that changes the host names. Each deleted all 14 replicas, and with the
old names 0 of 60 acknowledged results were readable. Six stores with each other's data directories lost as much.

**Cause.** A store's ID is the hash of its name, and the disk did not record it. Under a new ID the store was in no group, which it took for proof that every group had moved.

**Fix.** The database saves the name, and a store with another one exits before it answers or changes a replica. A disk of an earlier release has no name. A start on it needs a name that,
for every replica on the disk, is in the group or is the subject of the group's last change in the log. The owner always passes: a store can stop between its removal from a group and the deletion,
but it has not compacted that entry, because no leader tells a removed store that the entry is replicated.

**Two wrong guesses.** The first rule accepted the names that were in the most groups. Another tester (a model) upgraded during a drain, and in 1 of 24 runs the drained store held only replicas of groups that it had left, and refused its own disk.
The second rule also accepted every name that was not active, and a third tester (a model) broke it both ways. Three stores that started under names drained long before deleted all their replicas,
and saved the wrong names. And an upgrade just after the first move to added stores made an active store refuse its own disk, in 4 of 8 runs (now 0 of 8).
The tests are `TestDrainedStoreOfAnEarlierReleaseOwnsTheReplicasThatItHasLeft` and `TestActiveStoreOfAnEarlierReleaseOwnsAReplicaThatItHasLeft`.

**A name that passes may still be wrong.** The store that was drained last has the same logs as one that stayed. So a disk without a name deletes a replica only when its group is fully replicated,
and gets a name only as an active store of a fully replicated cluster. Neither holds while the true owner is missing. `TestDiskOfAnEarlierReleaseSurvivesAStartUnderAWrongName` fails without that.

**A disk that had received further groups under a wrong name refused its own.** With the disks of two of four stores swapped at the upgrade and swapped back, nothing was deleted, but 9 of 12 shards had no leader.
The possible owners were computed at each start, from replicas that the wrong name had added to. The first start now saves them, and they hold until the disk has a name.
`TestDiskOfAnEarlierReleaseKeepsItsOwnerAfterReceivingAGroupUnderAWrongName` shows it.

**Limits.** At the upgrade, stores that share all their groups cannot be told apart. If they exchange their names and the cluster becomes fully replicated, they keep the new ones. Adopting the disk's name was not chosen: the name is also that of the node's other roles,
and a cloned disk would start a second store with one name.

**Test.** `TestDiskKeepsItsReplicasUnderAnotherName` and `TestDiskOfAnEarlierReleaseIsRefusedByAStoreWithOtherGroups` fail without the check. In the tester's three cases all 60 results are now readable.

**Cost.** One key. Until an upgraded cluster has been fully replicated once, a moved replica stays until its group is. To rename a store, add one with the new name and drain the old one.
