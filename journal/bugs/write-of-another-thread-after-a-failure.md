# A deterministic worker pool diverged after a failed call

**Found by** an independent tester (a model). The last release has it too.

**Symptom.** Two workers held three seats by calls, and wrote a row for each success. One seat was sold out. After a lost host, 8 of 8 reruns saved `Platform.ReplayDiverged`, charged but without a mail.

**Cause.** The first write after a failed call may compensate for it, so it is recorded, and a rerun must make a write after that failure too. Here it was the other worker's row. The rerun withheld the failure for the writes beside it,
and gave the other worker its answers at once, so that row came before the failure and no write followed.

**Fix.** A run that would diverge for lack of such a write restarts once, with each answer [paced](../repeating-the-wait.md) to its recorded age up to the last such write. It must then pass the same check.
The tester's orders succeed, 8 of 8. In the model, 104 of 200 diverged and none of 2,000 does.

| Option | Verdict |
| --- | --- |
| Let an earlier write with the same fingerprint and count stand in | The recorded write is often a connection attempt, of which a cold rerun makes more. A rerun could then omit a release. |
| Withhold later answers until the failure is delivered | It changes every rerun with a failure, can outlast a timeout, and misses a write that follows a reply. |
| Restart as soon as a new call waits | Faster, but it restarts runs that would have succeeded. |
| **Restart in place of the error** | Chosen. No other outcome changes, and no check is weaker. |

**Cost and limits.** The first rerun still waits until its missing write is overdue, which is twice the recorded time plus 10 s. Pacing repeats the ages of answers and not the latency of queries, so a write that has followed the failure
closely can move again, and that run diverges.

**Tests.** `TestWriteOfAnotherThreadAfterAFailureCausesNoDivergence`, and `TestRerunThatOmitsTheReleaseAfterAFailureConfirmsNothing` for the check.
