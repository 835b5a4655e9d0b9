# Calls that waited for a slot held their function's cap

**Found by** an independent tester (a model) of the change that lets calls queue for slots, before its release.

**Symptom.** With no fault, 3 or 4 accepted orders saved `Sandbox.Timeout`. `shop` and `hold-seat` both call `payment`, which has a cap and calls `audit`.

**Cause.** The calls from `shop` were accepted without a slot and kept their tokens. They waited for the runs of `hold-seat`, whose own calls were refused at the cap.

**Fix.** A call of a function that has a cap and makes calls is refused while there is no slot, and its host repeats it.
`TestCallOfACappedCallerHoldsNoTokenWithoutASlot` shows it. The tester's case now fails 0 of 138 orders.

**Cost.** Such a call competes with arrivals for a free slot.

## Still open

Reruns keep their tokens, also on a paused host and while they wait for a slot. A call that is refused at such a cap counts the wait as its caller's own.
`TestWaitAtACapThatAFaultKeepsFullIsThePlatforms` is the expected failure.

| Option, on paper | Verdict |
| --- | --- |
| Count every wait at a cap as the platform's | A handler that gives up on a call to a busy function would run six times and lose its own error. |
| Run again if any epoch has ended during the wait | It misses a pause that is shorter than a lease. |
| Each shard states whether a token's holder lacks a slot or is on a silent host | Exact, and not built yet. |
