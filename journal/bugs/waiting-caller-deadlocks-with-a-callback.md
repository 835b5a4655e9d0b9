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

**Fix.** The loss of a sandbox says nothing about its calls, so the rerun after it does not wait. At first that applied only to the first loss, and a second one brought every case back.
`TestLostSandboxDoesNotDelayTheRerun` covers all attempts. A stall can use one more attempt.

## The same cases after a stalled call

**Cause.** No host knew what another delayed rerun waited for. So a callback in a cycle of `--allow-invoke` never waited, and used its attempts at a cap that its caller filled for another reason. Joined invocations always waited, also for each other.

| Option | Verdict |
| --- | --- |
| Return the token during the wait | On paper: the cap promises to count accepted, unfinished invocations. A new leader would also need a stored mark to keep it exact. |
| End the whole delay once one callee may need the token | On paper: the rerun fails at the other stalled call and still keeps its token. The caller would use its attempts, even if its cap had room. An expected failure had demanded this, and was replaced. |
| Never wait for a running callee in a cycle, with or without a cap | On paper: recursive functions in a full cell would use their attempts. |
| **Hosts report what a delayed rerun waits for** | Built. |

**Fix.** No rerun waits for one that may be waiting for it. Each second, the host reports the current wait to the invocation's shard, which shows it to the hosts of its callers if it is in a cycle of `--allow-invoke`.

- A callback whose own function has no cap waits at a stalled cap or for a slot, like any other call. Its callers treat it as running, so in a cycle with a cap they do not wait for it. It runs again when the cap has room or all holders run.
- A host follows the reports from its callee. If they lead back to its own invocation, it ends that wait 3 s later, by when the other hosts have found the cycle too.

On separate processes that shared four cores with other clusters, one run each:

| Case | Before | After |
| --- | --- | --- |
| A callback, while a second call has no slot for 95 s | 5 charges | 2 charges |
| 30 payments that call back, on 16 slots | 177 charges, 22 errors | 60 charges, no error |
| Two invocations that have joined each other | Unfinished 45 s after the stall | Both succeed |
| A reservation and a cap of 2, after two kills | 0 of 70 requests succeed | 64 of 70 |

**Tests.** `TestCallbackWaitsAtAStalledCapUnlessItsSenderHoldsAToken`, `TestCallbackWaitsForASlot`, `TestOnlyTheSecondCallDelaysARerunWhoseTokenACalleeNeeds`,
`TestFanOutThatWaitsAtItsCallersCapDoesNotDelayTheRerun`, `TestRerunDoesNotWaitForARerunThatWaitsForIt`.
End to end, `TestCalleeKeepsItsAttemptsWhileItsCallbackNeedsADelayedCallersToken` counts one charge during the stall, and five if the callback does not wait.

**Cost.** One more request a second for each delayed rerun. Protocol 7; no stored state changes.

**Still open.** A callback whose own function has a cap does not wait, because two such reruns could wait for each other's tokens. `TestProbeOfARecursiveFunctionNamesTheStallAtItsOwnCap` is the expected failure.
