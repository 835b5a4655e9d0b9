# The verifier had no power loss and no full disk

**Found by** an independent tester (a model) of the operator's tools, who compared the fault kinds with the fault model.

**Symptom.** `burst verify` passed without ever dropping an unsynced write or failing a write for lack of space, although the promises cover both.

**Cause.** Its nodes ran in plain directories, where SIGKILL keeps the page cache and the only disk to fill is the machine's.

**Fix.** For the time of the fault, a node runs on a copy of its data in an ext4 image (`localcluster/volume.go`). A power loss kills the node, shuts the file system down
without a flush (`EXT4_IOC_SHUTDOWN`) and mounts it again. A full disk is an `fallocate` of every free block, which the sparse image does not store. The mount exists
only in the namespace of a process that exits with the verifier, and the node joins that. The rule that invocations finish during a fault now covers a full disk too.

| Option | Why not |
| --- | --- |
| A file size limit | It gives EFBIG and not ENOSPC, and leaves the free space that the stores act on unchanged. |
| A tmpfs | Filling it takes memory, and it has no unsynced writes. |
| A FUSE file system that forgets | It would test a model of a file system. |
| Volumes for the whole run | A cluster in `--dir` has none, and the faults that damage files would need each namespace. |
| A symbolic link to the mount | A killed verifier would leave the node without a data directory. |

**Tests.** `TestFaultKindsCoverTheFaultModel` was an expected failure. `TestVolumeDropsOnlyUnsyncedWrites` and `TestFullVolumeRefusesWritesAndTakesNoSpace` show that the faults are real,
and `TestPromisesHoldOverPowerLossesAndFullDisks` runs each.

An interrupt between the shutdown and the next mount first crashed the verifier, and left the data in the image. That step now always finishes (`TestDataIsMovedBackAfterAnInterruptedPowerLoss`).

**Cost.** Each such fault restarts its nodes twice more and copies their data. Writes that reached the loop device without a flush survive, unlike those in a disk's cache.
The 50 ms rule aside, ten of these faults broke no rule on four stores, or on six with combined roles. That rule failed on four cores of a machine with a load average near 100.
