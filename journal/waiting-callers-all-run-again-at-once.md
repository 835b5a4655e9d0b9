# Callers that have waited at a cap all run again at once

**Found by** an independent tester (a model) of [delayed reruns](caller-of-a-callee-that-cannot-start.md).

**Symptom.** The holders of a cap of 4 had no slots for 100 s, while 15 orders a second arrived with a call timeout of 1 s. 1,138 were unfinished on 40 slots, and afterwards 382 of 1,142 saved an error.

**Cause.** A waiting run has no slot and is in no queue, so it causes no refusal of arrivals. A probe returns its token, so one free token ends many waits. The reruns then time out at a cap whose holders run, which counts as their own error.

| Option | Verdict |
| --- | --- |
| Each shard limits the probes that it passes | On paper: idle tokens move between shards, so one token still ends a wait in each. |
| Every probe keeps its token | On paper: a fan-out would wait for its own reservations, and probes would take the tokens of running callers. |
| **One last probe for each callee keeps its token for 0.5 s** | Built. |
| **Refuse arrivals while many runs wait** | Built. |

**Fix.** A shard refuses the arrivals of a function without a cap while hosts [report](waiting-caller-deadlocks-with-a-callback.md) 16 of its reruns there as delayed.
Once none of its calls is held, a host waits up to five minutes for a reserved token, which the call with that ID takes. Calls of running handlers get tokens first, and their wait for a reserved token is the platform's.

On separate processes, a stall of 50 s left 232 unfinished, and all 221 accepted orders succeeded. Before, 602 were unfinished, and 238 of 590 saved an error.

**Tests.** `TestOneFreeTokenEndsTheWaitOfOneCaller`, `TestUnusedTokenReservationExpires`, `TestRepeatedCallGetsATokenBeforeReservations`, `TestRerunWaitsForAReservedToken`, `TestDelayedRerunsCauseTheRefusalOfArrivals`.

**Cost.** The refusals also reach requests that would not call the stalled callee. A token is idle while its rerun starts.

**Left.** Calls are never refused for this reason, because their callers would fail, so `Event` calls from another function can still add delayed reruns: `TestDelayedRerunsCauseTheRefusalOfEventCalls` is an expected failure. A rerun that makes its call after more than 0.5 s competes for a token like any other caller.

## Reruns that call late

**Found by** a model that read the fix. **Open;** `TestRerunThatCallsLateGetsItsReservedToken` is an expected failure.

On separate processes on four busy cores, 12 delayed callers had a callee of 3 s with a cap of 1. Each case ran once, for up to 130 s after the stall.

| Time before the call | Runs of callers | Outcome |
| --- | --- | --- |
| 0 s | 24 | All succeed at attempt 2. |
| 2 s | 32 | All succeed, at attempts 2 to 4. |
| 3 s | 32 | 10 succeed, 2 are unfinished. |
| 5 s | 33 | 9 succeed, 3 are unfinished. |

None saved an error. By the code, a timeout is saved if no other rerun reserves a token during the wait. In the three late cases the callee was also idle for 30 to 50 s while callers waited; the cause is unknown.
No fix was built. On paper, a longer reservation idles a token whose call never comes, so the rerun's host would have to renew it.
