# `burst finalize` missed an old host that was cut off

Found by an independent tester (a model). The host had lost its lease for a few seconds, the status said that every node was upgraded, and the host exited when its link healed.

**Cause.** Absent nodes were ignored on purpose, as gone.

**Fix.** An absent node of the earlier release blocks the finalization until it returns upgraded, or is drained or forgotten. A host that has left by SIGTERM is not absent, so replacing a fleet needs no extra step.

**Test.** `TestAbsentNodeOfThePreviousReleaseBlocksTheFinalization`.
