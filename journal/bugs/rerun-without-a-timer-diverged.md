# Reruns of handlers without a timer can diverge

**Open. Found by** the model of drawn handlers, as a cost of [repeating the wait](../repeating-the-wait.md): 18 of 10,024 invocations. With progress reports of varying length and a cold SDK, it was 209 of 2,000.

**Cause.** While an answer waits longer than in the recorded run, any unrecorded write makes the run diverge, a cold handshake too.

**What was tried.** [A control run](../control-runs.md) let such a write pass if a run with an immediate answer made it too, and both counts were zero. It also let releases pass, and was undone. The error is the lesser bug.

**Test.** `TestSlowerRerunPassesProgressReportsOfOtherLengths`, an expected failure.
