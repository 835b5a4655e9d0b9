# A deterministic worker pool can diverge after a failed call

**Status.** Open. A fix was built and undone; commit 82a813903 has it.

**Found by** an independent tester (a model). The last release has it too.

**Symptom.** Two workers held three seats by calls, and wrote a row for each success. One seat was sold out. After a lost host, 8 of 8 reruns saved `Platform.ReplayDiverged`, charged but without a mail.

**Cause.** The first write after a failed call may compensate for it, so it is recorded, and a rerun must make a write after that failure too. Here it was the other worker's row. The rerun withheld the failure for the writes beside it,
and gave the other worker its answers at once, so that row came before the failure and no write followed.

**What was tried.** A run that would diverge for lack of such a write restarted once, with each answer [paced](../repeating-the-wait.md) to its recorded age up to the last such write. It then had to pass the same check.
The tester's orders succeeded, 8 of 8. In the model, none of 2,000 diverged in place of 104 of 200.

| Option | Verdict |
| --- | --- |
| Let an earlier write with the same fingerprint and count stand in | The recorded write is often a connection attempt, of which a cold rerun makes more. A rerun could then omit a release. |
| Withhold later answers until the failure is delivered | It changes every rerun with a failure, can outlast a timeout, and misses a write that follows a reply. |
| Restart as soon as a new call waits | Faster, but it restarts runs that would have succeeded. |
| Restart in place of the error | Built, because no other outcome changes and no check is weaker. |

**Why it was undone.** A second tester (a model) put a query and the payment under one `Promise.race`, and made the rerun's query slower. The paced answer then let that timer expire, and the release stood for the missing write.
The error had become a wrong result, in 44 of 200 simulated orders. Pacing only up to the recorded time of the run would repair that case, but any delay can expire a timer that also covers a slower, later step.

Not tried: letting the restarted run send only writes that the discarded run had made.

**Tests.** `TestWriteOfAnotherThreadAfterAFailureCausesNoDivergence` is an expected failure. `TestRerunThatLacksTheWriteAfterAFailureMeetsNoTimer` fails with the restart, and `TestRerunThatOmitsTheReleaseAfterAFailureConfirmsNothing` covers the check.
