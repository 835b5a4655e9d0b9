# A cold sandbox's query passed for a release

**Status.** Fixed for a query before the call. No release had it.

**Found by** an independent tester (a model).

**Symptom.** One timer covered a slow step and the payment, and a warm first run released the seat. The rerun loaded its settings with a query of the release's length, and sent a ticket.

**Cause.** The rerun had as many writes with that fingerprint as the record, so the probe ended at the call's recorded age, before the longer timer. The first writes of all TLS connections to one server are alike in this way.

**Fix.** If the recorded write followed no input, only a write since the call began can stand for it. The cost is a full probe for a branch that has moved before the call, and a divergence if the handler times out on that. [The decision](../replay-without-causing-timeouts.md#after-a-second-test) has the numbers.

**Tests.** "long timer after a cold query, release like that query" in `TestRerunRepeatsTheReleaseAfterAnExpiredTimer`.
