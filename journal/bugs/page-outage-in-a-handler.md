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

## Repeated outages

**How it showed.** On separate processes, a handler read seven files, each with one unavailable object, and those returned one by one about 21 s apart. The fifth saved `Platform.AttemptsExhausted`.

**Cause.** One number both counted the runs and limited the failures.

**Fix.** The record counts the runs whose report waited for the end of an outage, and the limit leaves them out. The attempt number still rises with each run. Each such run needs an outage of its own, which the
host has seen begin and end, so a function that kills its hosts or cannot start still ends after six attempts.

**Test.** `TestRepeatedOriginOutagesDoNotExhaustTheAttempts`. It replaces an expected failure of that name in `host/runs`, which demanded a report after which the attempt number would not have risen.
On separate processes, each object answered 503 for 22 s from its first request, during 210 s. The invocation saved `Platform.AttemptsExhausted` before the fix, and with it succeeded at attempt 9.

**Cost.** A handler's effects repeat once for each outage, without a fixed bound. One field in the ledger's record and one in its command, within cluster version 5. An outage that ends between a run's failure and the host's check still counts.

## Failures with another cause, and drains

**Found by** a model that read the fix above.

**How it showed.** On separate processes, S3 answered 503 for one object. An invocation that never read it waited for the outage after its second killed sandbox, and that attempt did not count. The drains of both hosts timed out after 30 s.

**Cause.** Every platform error waited for the version's last failed chunk, and nothing but the origin ended the wait.

**Fix.** A run waits only if an unfetchable page ended its sandbox, or if its handler failed after 250 ms or more of waiting for pages. A drain ends the delays of the runs that preceded it, for the origin or for callees, without using an attempt. Both drains now return.
A first version also applied the 250 ms to killed sandboxes, which a cold host on busy cores exceeded without any outage.

An invocation that needs the object still waits without a limit, and so do its callers. No node can tell a permanent refusal from a long outage, and a limit would save the platform's fault as their answer.

**Tests.** `TestFailureWithAnotherCauseCountsDuringAnOutage`, `TestDrainEndsTheDelayOfAnEarlierRunWithoutUsingAnAttempt`.

**Cost.** Each drain runs a waiting handler once more. A call that a host takes during its drain, for lack of other room, can still delay that drain.
