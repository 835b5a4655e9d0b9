# A paused or hanging mail function made the shop refuse every order

Found by independent testers (models) of calls and of a sale. After `burst pause send-ticket`, which the manual advises, an idle cluster took 840 more orders and then refused all. A mail service that hung did the same in 20 s.

**Cause.** 64 queued invocations of a function in a shard refuse the arrivals that can reach it. That limit is for calls that somebody waits for, and it also counted a handler's Events.
Moving those to the durable queue was not enough, as the simulation showed:

- Retries that had become due counted too. An outage leaves thousands of them, so the pause that follows it would still have stopped the shop.
- A retry was placed as accepted work, ahead of arrivals. The retries of a handler that hangs took every slot, and the 30th order was refused.

**Fix.** Events are queued. A retry counts only toward the limit of 1,024, which stops the function's own events, and competes for a slot as an event does.

**Tests.** `TestRetriesOfEventsLeaveRoomForTheirSenders`, `TestEventsOfHandlersWaitInTheBacklogOfAPausedFunction` and `TestLongQueueOfCallsRefusesOnlyTheRootsThatReachItAndOneOfEventsNone`.
The last replaces a test that required the refusal for Events, and still requires it for synchronous calls.
