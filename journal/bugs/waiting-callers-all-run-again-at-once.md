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

**Left.** Calls are never refused for this reason, because their callers would fail, so `Event` calls from another function can still add delayed reruns: `TestDelayedRerunsCauseTheRefusalOfEventCalls` is an expected failure.

## Reruns that call late

**Found by** a model that read the fix. **Open;** `TestRerunThatCallsLateGetsItsReservedToken` is an expected failure.

On separate processes on four busy cores, 12 delayed callers had a callee of 3 s with a cap of 1. Each case ran once, for up to 130 s after the stall.

| Time before the call | Runs of callers | Outcome |
| --- | --- | --- |
| 0 s | 24 | All succeed at attempt 2. |
| 2 s | 32 | All succeed, at attempts 2 to 4. |
| 3 s | 32 | 10 succeed, 2 are unfinished. |
| 5 s | 33 | 9 succeed, 3 are unfinished. |

That none saved an error was misleading. The callers were `Event` invocations, whose asynchronous retries hid their timeouts. The retry delay of a minute also explains why the callee was idle for 30 to 50 s.

**Cause.** The reservation ended after 0.5 s, so one free token started a rerun every 0.5 s until the first call arrived.

| Option | Verdict |
| --- | --- |
| The reservation lasts until the call or the caller's timeout | Built. New orders time out at the idle token and become delayed too, so the backlog sustains itself. |
| After 0.5 s, every request but a reserving probe revokes it | Built. 5 of 12 still saved a timeout, because the earlier probes of the same callers revoked it. |
| **After 0.5 s, it keeps its token only from probes** | Built as ad26328, and undone. |
| The cap's owner counts turns apart from tokens | On paper: it would also hold under other traffic, but needs a new exchange with the owner at the start and the end of a turn. |

**The attempt.** A reservation lasts until its call or for the caller's timeout. After 0.5 s it is overdue: calls, arrivals, retries and probes in a cycle revoke it, on any shard, so none of them can deadlock with it.
So does a caller that has waited five minutes for its turn, after which the reruns begin 0.5 s apart for five more minutes. A host reserves in the order of the callees' names.

These ran on separate processes on four overloaded cores, one run each, with a cap of 1, 12 delayed callers and `--async-retries 0`:

| Time before the call; callee | Before | Never revoked | After |
| --- | --- | --- | --- |
| 2 s; 3 s | 8 timeouts | No error, 62 s | No error, 59 s |
| 0 to 5 s at random; 3 s | 7 timeouts | | No error, 76 s |
| 5 s; 0.05 s | No error, 11 s | No error, 59 s | No error, 59 s |
| 35 s; 0.3 s; 20 callers | No error, 46 s | | No error in 385 s, when the last 3 reruns were under way |
| 3 s; 0.05 s; a new order every second | No error, 43 s | 16 of 52 unfinished after 110 s | No error, 43 s |
| 2 s; 3 s; a new order every 10 s | 4 timeouts of 16 | | 2 timeouts of 16 |

The two runs before with a callee of 0.05 s allowed asynchronous retries and used none. The earlier testers' scripts for caps, callbacks and cycles had no more errors than before.

**Why it was undone.** An independent tester (a model) of calls found that a rerun which skips its call, as in a fallback or for an expired order, kept the token for its whole timeout. With a timeout of 15 minutes,
12 orders took 606 s instead of 15 s, and in another case 9 were unfinished after 1,250 s. Meanwhile 6 of 6 new orders of a capped recursive function saved `Platform.AttemptsExhausted`, long after the fault.
That is worse than the old bug. A sound fix has to release the reservation when the rerun ends, on whichever host that is.
