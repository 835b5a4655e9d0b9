# A caller that joined a running invocation late saved a timeout after a stall

**Found by** an independent tester (a model) of replays.

**Symptom.** A checkout with a timeout of 3 s and 2 s of its own work joined a payment that had run for 12 s. The payment ended while the stores were paused for 1.5 s. 6 of 6 checkouts saved `Sandbox.Timeout`.

**Cause.** A stall is the wait minus the callee's handler time, and that time included the part before the join.

**Fix.** An acceptance that names a host is a join. The caller's host then reads the callee's handler time once, and subtracts it from later times of the same attempt. Also, the callee's time in a result counts for no more than the time since the shard's decision, which covers a join whose first answer is the result.

**Rejected.** The time between the callee's start and the join would need no request. From timestamps, it would make a saved result depend on cluster time. It also includes the callee's earlier stalls, which two runs that wait for each other would credit to each other without end.

**Limit.** If the request for the baseline fails, the callee's whole handler time counts, as before. A stall then goes unnoticed if it follows in the same attempt. That takes two faults, and has not been reproduced.

**Tests.** The three tests of `internal/host/calls/join_test.go` failed without the fix.

**Cost.** One request between hosts for each synchronous call that joins a placed invocation.
