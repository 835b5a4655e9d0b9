# One connection without a token killed a node

**Found by** independent testers (models) of the guards and the clients.

**How it showed.** 15,000 requests for `/metrics` with a closed window, 6,000 requests with 1,500 header fields and no body, 90,000
plain ones, or 250 slow readers of a failed event each added over 1 GiB. Idle connections took the descriptors of a store in the
same process, which panicked.

**Cause.** The gateway's budget covered only events and loaded results. Streams were limited for each connection, to 100,000, and
connections not at all.

**Fix.** Package `httplimit` counts requests, connections and their buffers for the whole node, against limits that follow its
memory and descriptors. A plain total would only have turned the crash into an outage that a stranger can cause, so each limit
has a rule for who yields; [the API's page](../docs/api.md#overload) lists them. Routes that load megabytes reserve them first, and
`/metrics` is rendered for one request at a time, into a buffer.

**What failed.** Reserving a rendered response while holding the turn to render would have made the waiters block one another
with their own charges, so it is charged without a check. A stall time of 1 s and a charge of 24 KiB let 90,000 plain requests
add 733 MiB; 250 ms and 32 KiB give 390 MiB. The first version deadlocked when it closed an idle connection. The tester's case
passed with that deadlock, because the node stayed up; the unit test caught it.

A second tester (a model) found a fault in the fix. Callers that waited for a hanging function filled its account, so its rollback got
503; administration now has a class of its own. Responses also counted against the stalled requests on an idle gateway, and now do so only
while memory is short (`TestSlowReaderOfALargeResponseStaysWhileItsMemoryIsNotNeeded`). Slow readers of large function URL responses are
still cut off by the older budget for loaded results.

**Tests.** `TestRequestsWithoutATokenLeaveRoomForOthers`, `TestRequestsThatWaitForTheirClientAreAbortedAndThoseWithATokenLast`,
`TestIdleConnectionsMakeRoomAndBusyOnesStay`, `TestConnectionsWithLargeBuffersAreClosed`, `TestReadsOfFailedEventsWaitForMemory`,
`TestOnlyAValidTokenGivesTheClassOfTokens`. The testers' five cases pass: the four about memory add 180 to 490 MiB.

**Cost.** Two more uses of one mutex and a lookup of the token for each request, which was not timed. A gateway with 2 GiB holds
about 5,000 open requests of one function, and 3,500 over HTTP/1.1.

**A hang that stays unexplained.** `TestConcurrentBodiesArriveWhole` once hung. Reading the server's windows and wake-ups found no
lost one, and 400 runs on two cores passed.
