# A slower rerun can run into a timer that the first run has met

**Status.** Fixed if replies have caused all writes beside the call. Open otherwise.

**Found by** a model of drawn handlers, while [the probe was redesigned](../repeating-the-wait.md).

**Symptom.** One `Promise.race` covers a step and a payment, beside which a query runs. The first run confirms the order and is lost. The rerun's step is slower by more than the timer had left, so the timer expires while the payment's answer waits for
the query's recorded age. The handler releases the seat: 566 of 2,000 simulated invocations whose every rerun is slower by 1.7 s.

**Cause.** The wait was never shortened, because a timer on the call alone might have caused that query. The release is opaque bytes.

**The first fixes.** If the answer was recorded and the earlier queries took 0.25 s longer, any unrecorded write in that last part of the wait restarted the run once. At first it made the run diverge. An independent tester (a model) then showed that 5 of 9 paid orders without any timer failed
after a slower query, which is far more common than the bug.

The restarted run passed its writes, however slow it was, and local time was not compared. On a real cluster, a payment that had won a race of 1 s at 0.75 or 0.85 s, just after a query, was released in 5 of 22 orders on two shared cores.

**Fix.** An answer's entry has the steps before its call, local ones included. If every write beside the call had come at once after a reply, no timer has caused it, and the rerun gets the answer sooner by its lag. The simulation then has 0 wrong results in 2,000, and the script released 0 of 22 paid orders.

**Open.** After a write that followed a sleep, such as a warm sandbox's metrics, the rerun still waits, and can release the seat: 383 of 2,000 in a handler made for it. [Holding its writes](../control-runs.md) was built and undone.

**Tests.** `TestProbeAfterASlowerComputationCausesNoRelease`, `TestProbeAfterASlowerQueryCausesNoRelease` and `TestReleaseAfterAGreetingOfItsServerIsReplayed`. `TestSlowerRerunThatLacksAWriteWithoutAnInputCausesNoRelease` is an expected failure.
