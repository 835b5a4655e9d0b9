# A slower rerun can run into a timer that the first run has met

**Status.** Fixed for slower queries. Open for slower computation or loading.

**Found by** a model of drawn handlers, while [the probe was redesigned](../repeating-the-wait.md).

**Symptom.** One `Promise.race` covers a step and a payment, beside which a query runs. The first run confirms the order and is lost. The rerun's step is slower by more than the timer had left, so the timer expires while the payment's answer waits for
the query's recorded age. The handler releases the seat: 566 of 2,000 simulated invocations whose every rerun is slower by 1.7 s.

**Cause.** The wait cannot be shorter, because a timer on the call alone may have caused that query. The release is opaque bytes.

**Fix.** If the answer is recorded and the earlier queries took 0.25 s longer, only recorded writes pass in that last part of the wait, and any other makes the run diverge.

**Open.** The same rule for local time would make most cold reruns with a handshake beside a call diverge, with or without a timer. A step that alone exceeds the timer has the same effect without any wait, and no host can prevent that.

**Tests.** `TestProbeAfterASlowerQueryCausesNoRelease`. `TestProbeAfterASlowerComputationCausesNoRelease` is an expected failure.
