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
