# After a failover, other runs counted as callers

**Found by** an independent tester (a model) of the change that keeps callers from deadlocking after a scheduler's failure, before its release.

**Symptom.** With 24 of 32 slots held by a replaced version that calls nothing, a new scheduler refused 10 of 10 checkouts.

**Cause.** It counted every version that it had no descriptor for as a caller.

**Fix.** Hosts report whether a running version may make calls. `TestStandbyTakesNoOtherRunsForCallers` shows it, and the case now accepts 10 of 10.

**Cost.** Three bytes in a version's report.
