# The first of three callers saves `Sandbox.Timeout` in a long outage of the origin (open)

**Found by** a developer (a model) who reran an independent tester's script on four busy cores. It showed for three of three orders, and for one of three without the [fix for call timeouts](caller-with-a-call-timeout-in-an-origin-outage.md). The tester's two runs did not show it.

**Symptom.** Three callers in a chain, each with `--timeout 3s`, waited for a `payment` whose pages S3 refused. After 127 s the first saved `Sandbox.Timeout` at attempt 2, when its callee ended at the limit of a minute.

**Cause (from the code and the logs).** A run's stall stops growing after a minute, so the rest of its wait is reported as its handler's time. A caller that began later has not reached its own limit, counts that time as the functions' own, and times out if its timeout is no longer than its callee's.

**Fix.** None was attempted: it was found too late to test one. The time that a callee reports should exclude its whole stall.

**Test.** `TestHandlerTimeExcludesAStallBeyondItsLimit` is expected to fail. It covers the reported time, not the race.
