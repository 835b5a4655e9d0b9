# A drained host took new calls

**Found by** an independent tester (a model) of the change that keeps callers from deadlocking during a drain, before its release.

**Symptom.** Under ordinary overload, 12 to 14% of a callee's runs began on a host whose drain had long returned.

**Cause.** Draining hosts were used whenever callers were at their limit, which is the normal state under load.

**Fix.** They are used only while the cell is smaller than when it last had room for another caller. `TestHostThatWasDrainedBeforeTheLoadTakesNoCalls` shows it.
The tester's case and the deadlock during a drain were both run again, and pass.

**Cost.** None measured.
