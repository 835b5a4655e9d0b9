# A caller in a cycle does not stay delayed at a stalled cap

**Found by** an independent tester (a model) that checked the record of clients' requests. **Open.**

**Symptom.** `shop` has no cap and calls `pay` with an SDK timeout of 5 s. `pay` has `--max-concurrency 2 --allow-invoke shop`, and its only host is cut off for 75 s.
27 of 81 invocations of `shop` saved `Platform.AttemptsExhausted`, and 11 of 49 if `pay` never called back. Without the permission, none of 156 saved an error.

**Cause.** If the callee can call the sender of a probe, a running holder of the cap may wait for the sender's result. So `refuseForTokens` ends the sender's delay
on one verdict that no holder is stalled. That verdict also occurs during a stall, for example at the first check of a new holder. Such probes also reserve no token,
so all waiting callers run again at once when the stall ends.

**Attempt, not kept.** A shard passed such a probe only if it had refused nothing for a stall of that cap during the last second. The test below passed with that,
but the tester's case did not. It ran once, on separate processes on four cores of an overloaded machine:

| `pay` | Invocations of `shop` | `Platform.AttemptsExhausted` | `TimeoutError` |
| --- | --- | --- | --- |
| Calls back | 180, callbacks included | 0 | 33 |
| Has the permission and never calls | 52 | 10 | 1 |
| Lacks the permission | 158 | 0 | 0 |

The guess that isolated wrong verdicts are the whole cause was wrong. The remaining errors were not traced. The simultaneous reruns are the likeliest cause.

**Not built.** Callers in a cycle could take turns as others do. Their probes would then have to wait while the holders run, so a holder that waits for the sender's result would block both for up to five minutes.

**Test.** `TestCyclicProbeWaitsWhileAStalledCapChangesItsHolder` is an expected failure. It shows only the wrong verdict.
