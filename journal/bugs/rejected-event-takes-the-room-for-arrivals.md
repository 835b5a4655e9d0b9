# An event whose host has rejected it takes the room for arrivals

**Open.** Found while checking the fix for [waiting backlogs](waiting-backlogs-saturated-the-stores.md). With 1,000 functions at a cap of 2 on 200 slots, 454 of 1,500 requests of another function got 429 for lack of a slot in one of two runs, and 2 in the other.

**Cause, inferred.** Events had left 13 slots free, and hosts rejected 23 releases during that run; no credit expired. A rejected event has left the backlog, so it is placed again as accepted work, which may take those slots.
The simulation shows that mechanism. That it caused the refusals was not established. The other suspect is `takeExemption`, which forgets a function whose count of slots is other than one for a moment.

**Not tried.** Placing such an event as an event again. It would then wait among the reruns, where a refusal stops its function's own arrivals, so it needs the separate polls that retries have.

**Test.** `TestEventWhoseReleaseIsRejectedLeavesRoomForArrivals`, which is expected to fail.
