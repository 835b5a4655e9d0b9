# A partial S3 outage used up an invocation's attempts

**Found by** an independent tester (a model) of delivery.

**How it showed.** With 503 for 16 objects of a file that the handler reads, the invocation saved `Platform.AttemptsExhausted` after 92 s.

**Cause.** Each run waited 15 s for the page, failed, and ran again at once.

| Option | Verdict |
| --- | --- |
| Count no attempt, as for a failed start | The handler's effects would repeat without a bound, and calls rely on the attempt number to recognize a rerun. |
| Block the version on the host | It stops the invocations that do not read the chunk, and six hosts still use six attempts. |
| The host reports the failure when the origin answers for the chunk again | Chosen. It needs no change of the protocol, and the slot is free meanwhile. |

The first failure is reported at once, because an unfetchable page also kills the version's other sandboxes, whose reruns can succeed. One outage thus uses two attempts, however long it lasts.

**Tests.** `TestPageFetchThatFailsInAHandlerWaitsForTheEndOfAnOutage` fails without the fix. It replaces an expected failure that demanded the first option. On separate processes,
the case above returned the right result at attempt 3, 1.4 s after an outage of 3 minutes, during which the version's other invocations succeeded.

**Cost.** An invocation of that version that fails twice for any other reason also waits for the outage, and a drain of its host waits with it. Each waiting run asks the stores every 2 s.
Several outages in a row, or objects that return one by one, still use an attempt each.

**Not fixed: repeated outages.** On separate processes, a handler read seven files, each with one unavailable object, and those returned one by one about 21 s apart.
The fifth saved `Platform.AttemptsExhausted`. `TestRepeatedOriginOutagesDoNotExhaustTheAttempts` is expected to fail. No fix was built. One needs a second counter in the
ledger's record, because the attempt number must still rise with each run, and it gives up the bound on a handler's repeated effects.
