# Reruns of handlers without a timer diverged

**Found by** the model of drawn handlers, as a cost of [repeating the wait](../repeating-the-wait.md): 18 of 10,024 invocations. With progress reports of varying length and a cold SDK, it was 209 of 2,000.

**Cause.** While an answer waited longer than in the recorded run, any unrecorded write made the run diverge, a cold handshake too.

**Fix.** [A control run](../control-runs.md) shows that such a write does not depend on the answer. A write also passes if it follows a reply, or continues a series of writes to its destination. Both counts are now zero.

**Tests.** `TestDrawnHandlersNeverConfirmAReleasedSeat`, `TestSlowerRerunPassesProgressReportsOfOtherLengths` and `TestControlRunDecidesWhetherAHeldWriteMayLeave`.
