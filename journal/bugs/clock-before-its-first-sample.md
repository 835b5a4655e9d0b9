# A node that started with a wrong clock expired accepted events

**Found by** an independent tester (a model), who gave single processes a wrong wall clock through their private copy of the vDSO. [The earlier fix](one-wrong-clock-expired-the-queue.md) had never met a wrong clock, and named this window as a limit.

**How it showed.** After a restart of all nodes with one store 7 h ahead, up to 21 of 24 events with a delay of 30 minutes saved `Platform.Expired` at once. So did 19 events that a gateway, 7 h behind, accepted just after its starts.

**Cause.** Until its first sample, a node's cluster time was its wall clock, and everything used it. With two of three stores up, the catalog's leader had two samples, kept its own wrong clock as lying between them, and gave it to all others.

**Fix.** A clock is unconfirmed until it has a confirmed node's time, or the middle wall clocks of most stores agree within a minute.

- A store without a confirmed clock serves no queue, schedule or retry, and the status names it. It asks the other stores itself if the catalog does not answer.
- A gateway or host marks its arrival times as unconfirmed. The shard's leader replaces them by its own time, or refuses to queue the request if it has none either.

| Not chosen | Why |
| --- | --- |
| Lead no shard, or fail `/healthz`, without a confirmed clock | One wrong clock and one store down would stop synchronous requests, which need no clock. |
| The gateway answers 503 until its first sample | The same, and every restart would refuse for 0.1 s. |
| The leader clamps each arrival time to its own | An upload may take 30 s, which is longer than many a `--queue-timeout`. |
| Take the earlier of two disagreeing clocks | Nothing would expire early, but arrivals would be stamped early and expire once the third store returns. |

**Cost.** After a restart of all stores, the queue waits for the first samples, about 0.1 s. If a third store stays down and the other two disagree by over a minute, it waits until an operator corrects one.
A handler that fails in that time gets the due time of its retry from the unconfirmed clock. The retry then runs at once, or after at most the longest retry delay. Stores of ebdd70f1 ignore the mark.

**Tests.** `TestUnconfirmedClockNeitherExpiresNorStartsAnEvent`, `TestArrivalByAnUnconfirmedClockIsNoDueTime`, `TestUnconfirmedClockEnqueuesNoDueTime` and `TestStoreThatHasJustStartedNeedsAgreeingClocksOrAConfirmedOne`. The tester's three cases pass.
