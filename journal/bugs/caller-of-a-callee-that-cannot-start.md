# A full outage of the origin exhausted the caller of a cold callee

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** S3 failed for 450 s, for all chunks of `payment`. In 12 of 12 orders the caller saved `Platform.AttemptsExhausted`, `payment` charged after the outage, and no ticket was sent. An outage of 40 s did no harm.

**Cause.** A caller's rerun was [delayed](caller-in-a-long-origin-outage.md) only while a host held its callee. A callee that cannot start returns to its queue and has no host, so each minute of waiting used one of the caller's attempts.

| Option | Verdict |
| --- | --- |
| The shard reports that the callee waits for the origin | On paper: no node knows that during the first 15 to 30 s, in which a caller with a short call timeout uses all its attempts. |
| Count no attempt for a stalled call | On paper: the caller's effects repeat every few seconds, without a bound. |
| **Delay the rerun until the unanswered calls can proceed, whatever holds them** | Built. |

**Fix.** The host continues the waits of a failed run without its sandbox and slot. An accepted call is awaited until its result, or until the callee's own time reaches the caller's timeout.
The earlier fix assumed that a rerun may end a callee's wait for a slot. That was a wrong guess: freeing the slot ends it, and the rerun only takes the slot again.
The same rule covers [callers at a cap](caller-at-a-cap-in-an-origin-outage.md) and [short call timeouts](caller-with-a-call-timeout-in-an-origin-outage.md).

A wait for a deeper invocation can be part of a cycle [only through a cap](waiting-caller-deadlocks-with-a-callback.md), and that invocation has its own limit of attempts, so the wait has no limit. Named calls can join each other, so any other wait ends after an hour.
A host that gets no answer from the shard for a minute reports the run, which then moves.

**Test.** `TestCalleeThatCannotStartDelaysTheRerun`. On separate processes, S3 answered 503 for 420 s for the chunks of four callees: cold or missing a page in the handler, each with and without a cap of 1.
Of 20 orders through one or three callers, with and without call timeouts of 2 s, 17 saved an error before the fix. With the fix none did.

**Cost.** A rerun after any platform error begins when its callees have ended, and no longer overlaps with them. A caller whose callee never gets a slot stays unfinished with it, and a drain of its host waits for both.
About two requests a second for each waiting caller, and one optional field between nodes.
