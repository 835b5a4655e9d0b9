# A waiting caller deadlocked with a callee that calls back

**Found by** an independent tester (a model) of [delayed reruns](caller-of-a-callee-that-cannot-start.md).

**Symptom.** A regression. `shop` has a cap of 1 and calls `payment`, which sends `shop` an event. After a sandbox of `shop` was killed, `payment` ran six times and saved `Platform.AttemptsExhausted`.

**Cause.** The failed run kept its token while it waited for `payment`, whose call waited for that token. That a wait for a deeper invocation cannot be part of a cycle was a wrong guess.

| Option | Verdict |
| --- | --- |
| Return the token during the wait | On paper: the caller's own callers keep theirs, so the cycle remains. |
| Never wait in a cycle of `--allow-invoke` | On paper: a callee that cannot start would use its caller's attempts, also without a cap. |
| **In a cycle with a cap, wait only until the callee starts** | Built. |

**Fix.** Once the callee's handler runs, or at once for a joined invocation that is no deeper, the host probes the call. The shard ends the wait if the callee can reach the cap of the caller or of a function that can reach the caller.

**Tests.** `TestCalleeThatMayNeedItsCallersTokenDelaysTheRerunOnlyUntilItStarts`, `TestProbeOfAnAcceptedCallEndsAWaitThatCanDeadlockAtACap`.

**Cost.** One more request a second for each caller that waits for a running callee. In such a cycle, a callee that stalls after its start can use its caller's attempts.
