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

## More cases after one killed sandbox

Another independent tester (a model) found them. A second unanswered call, or a fan-out, kept the caller waiting, which brought the deadlock back. Two invocations that had joined each other waited for each other.
Waiting callers filled their function's cap, although their handlers would have tolerated the slow callee.

**Fix.** The loss of a sandbox says nothing about its calls, so the first rerun after it does not wait. `TestOnlyASecondLostSandboxDelaysTheRerun` fails without that. A stall can now use one more attempt.

**Still open.** The same cases after a second loss or a stalled call. `TestSecondCallDoesNotDelayARerunWhoseTokenACalleeNeeds` is an expected failure for the first. A waiting caller could return its token, as a waiting retry does; that was not tried.
