# The first of three callers saved `Sandbox.Timeout` in a long outage of the origin

**Found by** a developer (a model) who reran an independent tester's script on four busy cores. It showed for three of three orders, and for one of three without the [fix for call timeouts](caller-with-a-call-timeout-in-an-origin-outage.md). The tester's two runs did not show it.

**Symptom.** Three callers in a chain, each with `--timeout 3s`, waited for a `payment` whose pages S3 refused. After 127 s the first saved `Sandbox.Timeout` at attempt 2, when its callee ended at the limit of a minute.

**Cause (from the code and the logs).** A run's stall stops growing after a minute, so the rest of its wait is reported as its handler's time. A caller that began later has not reached its own limit, counts that time as the functions' own, and times out if its timeout is no longer than its callee's.

**Fix.** The limit bounds only the extension of the run's own timeout. The time that it reports to its callers excludes its whole stall. Waits for pages had the same mistake.
So had the time in which the host measures the calls of a handler that has ended, and the clock now stops with the handler.

**Tests.** `TestHandlerTimeExcludesAStallBeyondItsLimit`, `TestHandlerTimeExcludesAPageStallBeyondItsLimit` and `TestStallBeyondItsLimitIsReportedAsExcess` cover the reported time, not the race.
In [an outage of 420 s](caller-of-a-callee-that-cannot-start.md) on separate processes, at least 2 of 12 chains ended with a timeout before the fix, and none with it.

**Cost.** None is known.
