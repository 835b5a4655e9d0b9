# Deploys made first tries fail on a local cluster

Found by an independent tester (a model): with 16 hosts and three deploys of 300 MB, 15% of first tries got 503, from 34 s into the load. Release 0.4 had none, and neither had a tmpfs.

**Cause.** Idle hosts had begun to store versions at their link's rate. Nothing paced the kernel's write-back of those files, which stalled the stores' syncs on the same disk.

**Fix.** [Hosts write back in paced pieces](../paced-write-back.md), and storing ahead waits when that is behind.

**Tests.** `TestWriteBackKeepsTheQueueOfASharedDiskShort` and `TestWriteBackCoversEachAppendedByteOnce`. The effect on a real disk is a measurement, and no test.
