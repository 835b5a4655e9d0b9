# Calls that waited for a slot held their function's cap

**Found by** an independent tester (a model) of the change that lets calls queue for slots, before its release.

**Symptom.** With no fault, 3 or 4 accepted orders saved `Sandbox.Timeout`. `shop` and `hold-seat` both call `payment`, which has a cap and calls `audit`.

**Cause.** The calls from `shop` were accepted without a slot and kept their tokens. They waited for the runs of `hold-seat`, whose own calls were refused at the cap.

**Fix.** A call of a function that has a cap and makes calls is refused while there is no slot, and its host repeats it.
`TestCallOfACappedCallerHoldsNoTokenWithoutASlot` shows it. The tester's case now fails 0 of 138 orders.

**Cost.** Such a call competes with arrivals for a free slot.

## A fault that kept the cap full

**Found by** the same tester. A caller saved `Sandbox.Timeout` while its callee's runs were on a paused or failed host.

**Cause.** Those runs keep their tokens, also while they wait for a new slot, and every refusal at a cap counted as the caller's own wait.

| Option | Verdict |
| --- | --- |
| Count every wait at a cap as the platform's | On paper: a handler that gives up on a call to a busy function would run six times and lose its own error. |
| Run again if any epoch has ended during the wait | On paper: it misses a pause that is shorter than a lease. |
| Use the silence of a store's stream to the host | On paper: it is known after a second or more, and misses a holder whose own call waits for another host. |
| The caller's host asks the holders' hosts | On paper: the messages grow with callers times holders. |
| **Each shard checks its own holders while calls wait** | Built. |

**Fix.** A refusal counts against the caller only if no holder is stalled. A holder is stalled if it has no slot, if its host does not answer `GetHandlerTime` within
100 ms, or if that time advances at less than half speed. The verdict reaches other shards with the recall and the grant. A recursive function's holders wait at their own cap, so
a verdict from their handler time would sustain itself; for them only the slot, the start and the host's answer count.

**Tests.** `TestWaitAtACapThatAFaultKeepsFullIsThePlatforms`, `TestWaitAtACapIsTheCallersOnlyWhileItsHoldersRun` and, with a paused process,
`TestCallerTimesOutAtACapOnlyWhileItsHolderRuns`. All three were run without the fix, and failed.

**Cost.** While calls or retries wait at a cap, each shard asks about its eight oldest holders up to ten times a second. Three optional fields between nodes; no stored format changes.

## The first refusals after a fault

**Found by** the developer of that fix (a model). On separate processes, a caller with 0.2 s of its timeout left called a function whose only token was on a paused host.
It saved `Sandbox.Timeout` in 2 of 5 runs.

**Cause.** A shard needs up to four refusals to see that a holder has stalled, and the caller's host counted each earlier one for good.

| Option | Verdict |
| --- | --- |
| Count a wait only once a later refusal confirms it | On paper: short waits at a healthy cap become stalls, so a handler that gives up on one runs six times. |
| Check the holders before any call waits | On paper: it costs messages for every capped function, and the last refusal before a fault still counts. |
| **Correct the account afterwards** | Built. |

**Fix.** The refusal at a stalled cap has its own cause, at which the host takes back the last 0.9 s at that cap. A timeout that is due during such a wait is held for that long,
until the refusals have shown whose wait it was. The case above now fails 0 of 5 runs, and without the pause it still times out.

**Tests.** `TestFirstWaitAtAStalledCapIsThePlatforms` and `TestTimeoutWaitsForTheVerdictOnACap` each fail without their half of the fix.

**Cost.** A timeout at a healthy cap comes 0.9 s late, and a call that is accepted in that time can still succeed. A stall can excuse up to 0.9 s that was the caller's own. One new enum value between nodes.

**A handler that gave up within those first refusals** kept its error, since no later refusal reached it. A shard cannot name the stall in its first refusal, because it has 50 ms to decide and a host has 100 ms to answer.
So the host now sends [probes](caller-at-a-cap-in-an-origin-outage.md) for up to 0.9 s after such a handler has failed, and a stalled cap makes it run again, on its first four attempts. Its calls are closed before that, so none is accepted meanwhile.
`TestCallThatIsAbandonedAfterItsFirstRefusalsGetsTheVerdict` and `TestErrorAfterACallAtAStalledCapIsDoubted` replace an expected failure that demanded the verdict in the first refusal.
On separate processes, a call timeout of 90 ms saved its error in 3 of 3 runs before the fix. A first version probed only after a refusal that named the cap, and still failed 2 of 3. With a probe after every wait under 250 ms too, 0 of 3 failed.
At a healthy cap that stays full, such an error comes 0.9 s late, and keeps its slot for that time.

**Left.** A pause that ends before any check has noticed it counts as the caller's own wait.

## A stall that ends before the host's probe

**Status.** Open.

**Found by** a model that read the change which added the probes.

**Symptom.** A handler abandons a call after its first refusals at a cap that a stalled holder keeps full. If the stall ends before the host's probe, the handler's error is saved, and it does not run again.

**Cause.** The first refusal has `WAIT_CAUSE_SETTINGS`, because it is what starts the check of the holders. A probe reports the present state of the cap, not its state at that refusal.

**Wrong guess.** The probes were taken for a complete fix, so 9539aad removed the expected failure. But `TestCallThatIsAbandonedAfterItsFirstRefusalsGetsTheVerdict` covers only a stall that lasts until a probe.
No further fix has been tried.

**Test.** `TestFirstRefusalAtAStalledCapNamesTheStall`, restored as an expected failure with the same assertions. It shows the cause in the simulator, not the saved error.
