# A caller in a cycle does not stay delayed at a stalled cap

**Found by** an independent tester (a model) that checked the record of clients' requests. **Open.**

**Symptom.** `shop` has no cap and calls `pay` with an SDK timeout of 5 s. `pay` has `--max-concurrency 2 --allow-invoke shop`, and its only host is cut off for 75 s.
27 of 81 orders saved `Platform.AttemptsExhausted`, and 11 of 49 if `pay` never called back. Without the permission, none of 156 saved an error.

**Cause.** If the callee can call the sender of a probe, a running holder of the cap may wait for the sender's result. So `refuseForTokens` ends the sender's delay
on one verdict that no holder is stalled. That verdict also occurs during a stall, for example at the first check of a new holder. Such probes also reserve no token,
so all waiting callers run again at once when the stall ends.

**Test.** `TestCyclicProbeWaitsWhileAStalledCapChangesItsHolder` is an expected failure.
