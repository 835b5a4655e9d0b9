# A late plan of a former scheduler kept the cluster from being fully replicated

An independent tester (a model) found it under load, after a one-way cut of a zone for 2 s. The idle cluster then stayed `degraded` with "hosts are still storing their copies".

**Cause.** The standby had been active for a moment, and its plan reached a host after that of the returning scheduler. A scheduler sends its whole plan once and then
differences, so the host's digest never matched again.

**Fix.** A host asks the active scheduler for its whole plan whenever another may have written last: after a plan from any other stream, and when the active one changes.

Two other designs were rejected by reasoning. If a host ignored the standby's plans, it would lose that of a scheduler that learns of its activation first, and an older
scheduler cannot be asked again. If it kept one plan for each stream, a failover would revive a plan that may be days old until the new one arrives.

**Cost.** Up to one more plan for each host at a failover. **Tests.** `TestHostAsksTheActiveSchedulerForItsPlanAfterAnothersPlan`, `TestHostThatAsksGetsItsWholePlanAgain`.
