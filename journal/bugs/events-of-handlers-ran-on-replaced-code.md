# The Events that a handler had sent ran on replaced code

Found by an independent tester (a model) of calls. `send-ticket` was paused, fixed by a deploy and resumed, and all 60 Events that the shop had sent meanwhile ran the old code.

**Cause.** Only an Event from a gateway went to the durable queue. A handler's was an ordinary call without a slot, whose version is fixed at its acceptance.

**Fix.** Every Event is queued. [The decision](../one-queue-for-events.md) has the rules that this needed, and its cost. A host of the previous release still sends calls, so the fix holds once the hosts are upgraded.

**Tests.** `TestQueue` ("the Event of a handler waits in the same queue") and `TestEventsOfHandlersWaitInTheBacklogOfAPausedFunction`.
