# A caller with a timeout on its call used all attempts in an outage of 65 s

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** S3 answered 503 for chunks that `payment` read. Its caller gave up on the call every 10 s, ran again at once, and saved `Platform.AttemptsExhausted` after 65 s. `payment` charged after the outage, and no ticket was sent.

**Cause.** The [earlier fix](caller-in-a-long-origin-outage.md) searched for a held callee only if the caller's calls had waited a full minute.

**Fix.** Every run that ends with a platform error searches its unanswered calls, which include the abandoned ones.

**Test.** `TestRerunBelowTheStallLimitWaitsForAHeldCallee` failed without the fix. In the tester's outage of 450 s, all three callers then succeeded, at attempt 5.

**Shorter timeouts.** A callee was not held during its own first two attempts, about 30 s, so a caller whose call timed out after a few seconds still used all its attempts.
The rerun now [waits for the callee's result](caller-of-a-callee-that-cannot-start.md). In an outage of 30 s on separate processes, 12 of 12 orders with call timeouts of 2 s saved an error before that change.
With it all succeeded, at attempt 1 or 2.
