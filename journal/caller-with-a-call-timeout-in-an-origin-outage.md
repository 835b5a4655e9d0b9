# A caller with a timeout on its call used all attempts in an outage of 65 s

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** S3 answered 503 for chunks that `payment` read. Its caller gave up on the call every 10 s, ran again at once, and saved `Platform.AttemptsExhausted` after 65 s. `payment` charged after the outage, and no ticket was sent.

**Cause.** The [earlier fix](caller-in-a-long-origin-outage.md) searched for a held callee only if the caller's calls had waited a full minute.

**Fix.** Every run that ends with a platform error searches its unanswered calls, which include the abandoned ones.

**Test.** `TestRerunBelowTheStallLimitWaitsForAHeldCallee` failed without the fix. `TestCalleeOfAnAbandonedCallDelaysTheRerun` covers the search. In the tester's outage of 450 s, all three callers now succeed, at attempt 5.

**Cost.** A run that fails with unanswered calls keeps its slot for up to 2 s more. A callee is not held during its own first two attempts, about 30 s, so a caller whose call times out after a few seconds can still use all its attempts. No fix was attempted for that.
