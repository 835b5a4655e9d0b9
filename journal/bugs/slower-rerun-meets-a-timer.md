# A slower rerun can run into a timer that the first run has met

**Status.** Fixed for a query that is slow once. Open for one that stays slow, and for slower computation or loading.

**Found by** a model of drawn handlers, while [the probe was redesigned](../repeating-the-wait.md).

**Symptom.** One `Promise.race` covers a step and a payment, beside which a query runs. The first run confirms the order and is lost. The rerun's step is slower by more than the timer had left, so the timer expires while the payment's answer waits for
the query's recorded age. The handler releases the seat: 566 of 2,000 simulated invocations whose every rerun is slower by 1.7 s.

**Cause.** The wait cannot be shorter, because a timer on the call alone may have caused that query. The release is opaque bytes.

**Fix.** If the answer is recorded and the earlier queries took 0.25 s longer, any unrecorded write in that last part of the wait restarts the run once. At first it made the run diverge. An independent tester (a model) then showed that 5 of 9 paid orders without any timer failed
after a slower query, which is far more common than the bug.

**Open.** The restarted run passes its writes, however slow it is. Local time is not compared, because every cold rerun is slower. A step that alone exceeds the timer has the same effect without any wait, and no host can prevent that.

On a real cluster, a payment that had won a race of 1 s at 0.75 or 0.85 s, just after a query, was released in 5 of 22 mixed orders on two shared cores. A cold SDK that is slower by the remaining time would explain that; it was not traced.

**Tests.** `TestProbeAfterAQueryThatIsSlowOnceCausesNoRelease` and `TestSlowerQueryMakesNoHandlerWithoutATimerDiverge`. `TestProbeAfterASlowerComputationCausesNoRelease` is an expected failure.
