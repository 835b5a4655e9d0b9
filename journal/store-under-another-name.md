# A store that started under another name deleted its replicas

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All stores ran for 8 s with intact disks and other names, as after a reboot that changes the host names. Each deleted all 14 replicas, and with the
old names 0 of 60 acknowledged results were readable. Six stores with each other's data directories lost as much.

**Cause.** A store's ID is the hash of its name, and the disk did not record it. Under a new ID the store was in no group, which it took for proof that every group had moved.

**Fix.** The database saves the name, and a store with another one exits before it answers or changes a replica. A disk of an earlier release has no name. Its owner is in the
group of each replica on it, so a start needs a name that is in as many of those groups as any other. That is "most", not "all", because a store can stop between its removal from a group and the deletion.

**A wrong guess.** That was not enough. Another tester (a model) upgraded during a drain, and in 1 of 24 runs the drained store held only replicas of groups that it had left, and refused its own disk.
A name that is not active in the directory is now accepted too (`TestDrainedStoreOfAnEarlierReleaseOwnsTheReplicasThatItHasLeft`). In 227 samples during joins no disk was refused.

**Limits.** At the upgrade, stores that share all their groups cannot be told apart, but none of them deletes a replica of the others. Adopting the disk's name was not chosen: the name is also that of the node's other roles,
and a cloned disk would start a second store with one name.

**Test.** `TestDiskKeepsItsReplicasUnderAnotherName` and `TestDiskOfAnEarlierReleaseIsRefusedByAStoreWithOtherGroups` fail without the check. In the tester's three cases all 60 results are now readable.

**Cost.** One key. To rename a store, add one with the new name and drain the old one.
