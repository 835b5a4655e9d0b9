# A restart skipped a timer that had expired, and confirmed a released seat

**Status.** Fixed. No release had it.

**Found by** an independent tester (a model).

**Symptom.** A Node handler raced its payment against a timer and released the seat. After a lost host, the rerun released the seat too, restarted, and sent a ticket. It took a release whose reply was slow in the first run, a slower step in the rerun, or a cold sandbox's late query.

**Cause.** A probe had ruled out a timer for a later output, and the restart then skipped all probes of that kind on the call. That included the probe for the release, which the run had just repeated because of its timer.

**Fix.** A restart skips the probes of single outputs: those that were still missing. [The decision](../replay-without-causing-timeouts.md#after-a-second-test) has the numbers.

**Tests.** "release of uneven latency", "release by a call before a cold query" and "slow step in a rerun" in `TestRerunRepeatsTheReleaseAfterAnExpiredTimer`.
