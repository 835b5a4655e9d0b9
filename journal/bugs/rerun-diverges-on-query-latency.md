# A rerun diverged if its database was slower or faster

**Found by** an independent tester (a model).

**Symptom.** A payment ran beside two queries and a second call. After a lost host, 6 of 6 orders saved `Platform.ReplayDiverged`.

**Cause.** With a slower query, the payment's answer was delivered before the second call, and all writes were then held, including the query that leads to that call.
With a faster one, a query during the SDK's retry had been recorded as the reaction to a final timeout, and the rerun's came too early.

**Fix.** The journal records closures. Writes are held only after a call that was closed and that this run has not retried. A write after a closure that a retry follows is tentative.
Calls that were recorded before `burst finalize` have no closures, and can still diverge in this way. See [the decision](../replay-without-causing-timeouts.md).

**Test.** The model's handlers "queries and a call beside a call" and "beside an SDK's retries", which had diverged in 95 and 239 of 2,000.
