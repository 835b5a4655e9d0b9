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

**Cost.** While calls or retries wait at a cap, each shard asks about its eight oldest holders up to ten times a second. The first one or two refusals after a fault, 100 to 200 ms each, still count
against the caller. Three optional fields between nodes; no stored format changes.
`TestFirstWaitAtAStalledCapIsThePlatforms` is the expected failure for those refusals.
