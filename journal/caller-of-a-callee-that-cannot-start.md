# A full outage of the origin exhausts the caller of a cold callee

**Found by** an independent tester (a model) of calls between functions. Open; no fix was attempted, for lack of time.

**Symptom.** S3 failed for 450 s, for all chunks of `payment`. In 12 of 12 orders the caller saved `Platform.AttemptsExhausted`, `payment` charged after the outage, and no ticket was sent. An outage of 40 s did no harm.

**Cause, from reading.** A caller's rerun is [delayed](caller-in-a-long-origin-outage.md) only while a host holds its callee. A callee that cannot start returns to its queue and has no host, so each minute of waiting uses one of the caller's attempts.

**Idea.** The shard could report that the callee waits for the origin, as it reports a wait for space, which uses no attempt. That could cover [callers at a cap](caller-at-a-cap-in-an-origin-outage.md) too.

**Test.** `TestCalleeThatCannotStartDelaysTheRerun`, an expected failure.
