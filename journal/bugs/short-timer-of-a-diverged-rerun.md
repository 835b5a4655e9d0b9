# A diverged rerun's short timer can undo a step

**Status.** Open. A partial fix was built and undone; commit 63810fb62 has it.

**Found by** reading [the limits](../limits-of-reruns.md), whose second reader (a model) asked for an error in place of the wrong outcome.

**Symptom.** A handler with a timestamp in its payload raced its payment against 0.3 s. Its first run paid and sent the ticket. After a lost host, 8 of 8 reruns released the seat before they saved `Platform.ReplayDiverged`.

**Cause.** The rerun's call is new, so it [waits](../wait-of-a-diverged-run.md). Writes passed for the first 0.5 s of that wait, because another branch may need a query to reach the recorded call.

**What was tried.** A write was held from 0.1 s if the sandbox had got no reply and no answer since the call began to wait. The same reruns then released 0 of 8 seats.

The first four columns are simulated, with `-seeds 2000`. The last has deterministic orders of three branches with boto3 or JavaScript's SDK, on five nodes that shared three busy cores. Their hosts were killed when only one branch's call was recorded.

| Rule | Wrong: an idle timer | Wrong: a reply precedes the timer | Diverged: a branch with two queries | Diverged: a branch that sleeps first | Diverged on a real cluster |
| --- | --- | --- | --- | --- | --- |
| **Hold from 0.5 s, as now** | 1,595 | 1,602 | 1 | 1 | 0 of 135 |
| Hold every write from 0.1 s | 0 | 0 | 82 | 82 | 2 of 143 |
| Hold from 0.1 s unless an input has arrived | 0 | 1,602 | 1 | 82 | 0 of 120 |

The second rule fails handlers that keep the contract and only query in parallel, to protect one that breaks it. The third still does so for a branch that sleeps or computes for 0.1 to 0.5 s longer than the other,
and protects only some of the handlers that break it, so it was undone.

**Wrong guess.** The model suggested that the second rule would end the bug. On the real cluster, 19 of 19 reruns still released the seat under it if the payment was their first call: a cold SDK takes most of such a timer before the host sees the call.

**Tests.** `TestShortTimerOfADivergedRerunCausesNoRelease` is an expected failure, and `TestBranchMayQueryWhileANewCallWaitsForItsCall` fails with either of the other rules.
