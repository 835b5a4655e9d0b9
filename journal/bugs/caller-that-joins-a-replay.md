# A caller that joined a replay saved a timeout after its callee's host died

**Found by** an independent tester (a model) of the core.

**Symptom.** Payments were replayed, the retries of their checkouts joined them, and the payments' host was killed. The payments ran again and succeeded, but 12 of 12 checkouts saved `Sandbox.Timeout`. So did named calls that joined a client's invocation.

**Cause.** A result had its handler's time only at a call depth above zero, and a replay or a client's invocation has depth zero. Without that time, the whole wait counts against the caller's timeout.

**Fix.** Every result of a handler has the time. Both scenarios now save no timeout.

**Test.** `TestResultAtCallDepthZeroHasItsHandlerTime` failed without the fix.

**Cost.** About 7 bytes in the result of each client's invocation.

## The joined invocation's own callee stalls

**Found by** another independent tester (a model). A checkout joined the replay of an order, and the host of the order's payment was killed. 6 of 6 checkouts saved `Sandbox.Timeout`.

**Cause.** The first fix missed a second use of the depth. To avoid cycles, a host measured a run's open calls only if the run was deeper than the caller that asked.

**An attempt, which was undone.** The request lists the invocations whose measurements have led to it. A run of any depth is measured unless it is in that list, or the list is as long as the longest chain of calls. A hop count alone would go round a cycle many times.

**Why it was undone.** It measured along every path. In a test by a third tester (a model), 40 invocations in 10 layers shared their named callees: none had timed out after 30 s instead of 6 s, and the nodes used 15 times the CPU. That needs no fault. A next attempt could share one measurement of each run.

**Test.** `TestHandlerTimeOfAJoinedRunExcludesTheStallsOfItsCalls` is an expected failure.
