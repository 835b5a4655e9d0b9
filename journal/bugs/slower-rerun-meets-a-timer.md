# A slower rerun can run into a timer that the first run has met

**Status.** Fixed for a query that is slow once. Open for one that stays slow, and for slower computation or loading.

**Found by** a model of drawn handlers, while [the probe was redesigned](../repeating-the-wait.md).

**Symptom.** One `Promise.race` covers a step and a payment, beside which a query runs. The first run confirms the order and is lost. The rerun's step is slower by more than the timer had left, so the timer expires while the payment's answer waits for
the query's recorded age. The handler releases the seat: 566 of 2,000 simulated invocations whose every rerun is slower by 1.7 s.

**Cause.** The wait cannot be shorter, because a timer on the call alone may have caused that query. The release is opaque bytes.

**Fix.** If the answer is recorded and the earlier queries took 0.25 s longer, any unrecorded write in that last part of the wait restarts the run once. At first it made the run diverge. An independent tester (a model) then showed that 5 of 9 paid orders without any timer failed
after a slower query, which is far more common than the bug.

**Open.** The restarted run passes its writes, however slow it is, and local time is not compared. On a real cluster, a payment that had won a race of 1 s at 0.75 or 0.85 s, just after a query, was released in 5 of 22 orders on two shared cores.

**What was tried.** [An earlier answer, and holding the rerun's writes](../control-runs.md). Both removed this bug, caused others, and were undone.

A plain refusal was then simulated: local time counts as a lag too, and in the restarted run an unrecorded write without an input in that last part of the wait saves `Platform.ReplayDiverged`.

| Simulated invocations | Now | With the refusal |
| --- | --- | --- |
| Wrong, of 500 with a slower computation | 131 | 0 |
| Wrong, of 500 that lack a write without an input | 89 | 0 |
| Wrong, of 40,000 with a cold SDK, apart from unseen timers | 948 | 867 |
| Diverged, of the 13,425 of those without a timer | 83 | 85 |
| Diverged, of 500 without a timer that send progress reports of varying length | 53 | 147 |

It was not built. It fails paid orders of handlers that have no timer at all, and every real rerun is behind by its cold SDK. By reading, it would also pass a release within 0.25 s of a reply, as in the real cluster's orders above.

**Tests.** `TestProbeAfterAQueryThatIsSlowOnceCausesNoRelease` and `TestSlowerQueryMakesNoHandlerWithoutATimerDiverge`. `TestProbeAfterASlowerComputationCausesNoRelease` and `TestSlowerRerunThatLacksAWriteWithoutAnInputCausesNoRelease` are expected failures.
