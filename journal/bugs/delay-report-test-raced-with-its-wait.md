# A test of delay reports raced with the end of its wait

**Found by** CI, under the race detector.

**How it showed.** In `TestRerunDoesNotWaitForARerunThatWaitsForIt`, the last report named no call. 63 of 300 repetitions failed.

**Cause.** The test. On the simulated clock the wait ends at the instant of a periodic report, and either goroutine may run first. A report that follows the end of the wait rightly names no call.

**Fix.** The test checks the content and the count of all reports within the wait, where it had checked only the last one. 300 of 300 repetitions pass.
