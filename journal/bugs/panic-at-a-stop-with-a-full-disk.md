# A store panicked when it was stopped with a full disk

**Found by** an independent tester (a model), once. Nothing acknowledged was lost.

**Cause.** A write waits for space until the store stops. It then returned ENOSPC to Pebble, which panics after a failed write to its log.

**Fix.** Pebble never sees that error. After one last try, the process exits with status 1 and a line that names the cause. The next start recovers as after a crash.
Returning from `Run` with the database open was rejected: the other tasks of the node can wait for locks that the blocked write holds.

**Test.** `TestShutdownWithAFullDiskAbortsWithAMessage`, which panicked before.
