# A caller that joined a running invocation late saved a timeout after a stall

**Found by** an independent tester (a model) of replays.

**Symptom.** A checkout with a timeout of 3 s and 2 s of its own work joined a payment that had run for 12 s. The payment ended while the stores were paused for 1.5 s. 6 of 6 checkouts saved `Sandbox.Timeout`.

**Cause.** A stall is the wait minus the callee's handler time, and that time included the part before the join.

**An attempt, which was undone.** An acceptance that names a host is a join. The caller's host then reads the callee's handler time once, and subtracts it from later times of the same attempt. Also, the callee's time in a result counts for no more than the time since the shard's decision, which covers a join whose first answer is the result.

**Rejected.** The time between the callee's start and the join would need no request. From timestamps, it would make a saved result depend on cluster time. It also includes the callee's earlier stalls, which two runs that wait for each other would credit to each other without end.

**A second step.** At first a failed request for the baseline left it at zero, so the bug remained after a failed link. The request is now repeated, and the callee's host counts as stalled until it answers.

**Why it was undone.** Another tester (a model) let two invocations join each other. With the baseline, each measurement added the join's delay to both stalls again, so their timeout of 6 s no longer ended them: they had no result after 140 s. That needs no fault. A next attempt must count the whole wait of a cycle as the callee's.

**Test.** `TestCalleeTimeBeforeAJoinDoesNotReduceTheStall` is an expected failure.
