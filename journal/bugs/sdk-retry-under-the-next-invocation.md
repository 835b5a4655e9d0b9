# An SDK's retry ran under the sandbox's next invocation

**Found by** an independent tester (a model).

**Symptom.** Without a fault, 15 of 36 orders were charged under two request IDs. The handler called the payment with boto3 and `read_timeout=1` in a thread pool, and answered "pending" after 1.2 s.

**Cause.** A sandbox was discarded only if a request was open at the handler's end. An SDK in its backoff has none open. The sandbox was frozen, thawed for the next order, and the retry became a call of that order.

**Fix.** The host counts every request that has not ended with a status that an SDK takes as final: one that was closed, aborted, or answered with 429 or 5xx. Any such request ends the reuse, even if a later try was answered.
That costs one restore after a call has timed out. Remembering the SDK's IDs for each sandbox would need a bound, and would refuse the retry only after it had woken in another invocation.

**Test.** `TestRunWithAClosedRequestMaySendARetry`, with `TestSandboxThatMayHoldCallsIsNotReused`.
