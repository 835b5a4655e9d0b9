# An event whose host has rejected it took the room for arrivals

**Found by** a model, while checking the fix for [waiting backlogs](waiting-backlogs-saturated-the-stores.md). With 1,000 functions at a cap of 2 on 200 slots, 454 of 1,500 requests of another function got 429 for lack of a slot in one of two runs, and 2 in the other.

**Cause, inferred.** Events had left 13 slots free, and hosts rejected 23 releases during that run; no credit expired. A rejected event has left the backlog, so it was placed again as accepted work, which may take those slots.
The simulation shows that mechanism. That it caused the refusals was not established, and that load was not repeated. The other suspect is `takeExemption`, which forgets a function whose count of slots is other than one for a moment.

**Fix.** An event whose first attempt is rejected asks with its position in the backlog again, and polls with the other events. It stays out of the queue of reruns, where a refusal would stop its function's arrivals.
It keeps its permit meanwhile, because the ledger counts an assigned record against the cap.

**Test.** `TestEventWhoseReleaseIsRejectedLeavesRoomForArrivals`.
