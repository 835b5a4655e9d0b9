# One long outage of the origin uses all attempts of a caller that waits at a cap (open)

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** S3 answered 503 for chunks of a callee with `--max-concurrency 1`. Of three orders, two saved `Platform.AttemptsExhausted` after 385 s. They were not charged.

**Cause.** The held callee keeps its token, so the other callers are refused at the cap and run again every minute. A [rerun is delayed](caller-in-a-long-origin-outage.md) only for a callee that has a host, and a refused call has no invocation.

**Fix.** None was attempted: it was found too late to test one. The refusal would have to say that the token's holder waits for the origin, because a rerun can end other stalls at a cap, such as a deadlock over slots.

**Test.** `TestCallAtAStalledCapDelaysTheRerun` is expected to fail.
