# A rerun can diverge if its writes vary in length

**Status.** Open. It is a case of [divergence without a timer](rerun-without-a-timer-diverged.md).

**Found by** an independent tester (a model).

**Symptom.** A handler set up for 0.4 s, held seats by calls from a thread pool, and wrote a row with a timestamp for each. After a lost host, 2 and 5 of 30 reruns saved `Platform.ReplayDiverged`, and none with rows of one length.
A third run of the same orders had 0 of 30.

**Cause,** by reading and in the model. The time before a sandbox's first call [counts as a lead](../repeating-the-wait.md), because an SDK may have loaded inside a timer. A row of another length is both missing and unrecorded,
so a later call's probe is extended, and a write in that extension is held.

**What was tried.** Counts are simulated, with `-seeds 2000`. The cold set has 40,000 invocations, and its wrong results include unseen timers.

| Rule | Diverged, of 2,000 such orders | Cold set: diverged | Cold set: wrong |
| --- | --- | --- | --- |
| **Unchanged** | **146** | **1,901** | **1,556** |
| Up to two restarts in place of the error, after any held output | 21 | 1,375 | 1,572 |
| The same, only if the held write follows an input and is within 8 bytes of a recorded one | 21 | 1,668 | 1,563 |

A restart only draws the lengths again, and gives the open wrong outcomes another chance too. Both rules turned some errors into wrong results, so neither was kept.
Passing a write of another length was [built earlier](../control-runs.md), and let a release pass.

**Test.** `TestRowsOfVaryingLengthCauseNoDivergence`, an expected failure.
