# Idle sandboxes kept a host without descriptors out of service

An independent tester (a model) filled 256 slots once on hosts with `RLIMIT_NOFILE` 1,536, which `burst doctor` accepted. With 420 idle sandboxes and none busy, every request got 429 for 308 s.

**Cause.** A sandbox holds 8 descriptors on cgroup v1, and the doctor counted 4. Once restores failed the host was faulty, so it got no work that would have evicted the idle sandboxes, and its self-test kept failing.

**Fix.** A host has only the slots that its limit allows, by the formula that the doctor uses too. Every failed self-test evicts the idle sandboxes, whatever its error, because egress and HTTP clients take descriptors too.

**Cost.** Fewer slots under a low limit: 129 at 1,536. A host that is faulty for another reason loses its idle and prewarmed sandboxes as well.

**Tests.** `TestHostRecoversWhenItsIdleSandboxesHoldWhatARestoreNeeds`, `TestSlotsAreThoseThatTheLimitAllows`.
