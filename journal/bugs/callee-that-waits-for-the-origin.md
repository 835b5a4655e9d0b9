# A callee that waited for the origin made its caller save a timeout

**Found by** an independent tester (a model) of the core, in the fix of [a partial S3 outage](page-outage-in-a-handler.md).

**Symptom.** S3 answered 503 for 55 s for chunks that `payment` read. `payment` succeeded at attempt 3, but its caller had saved `Sandbox.Timeout` and sent no ticket.

**Cause.** A failed run stays in its host's table while it waits for the origin. Its handler's clock ran on, and the caller's host took that for the callee's own time.

**Fix.** A run drops its clock at a platform error, so it reports no handler time, like any other lost attempt.

**Test.** `TestPageFetchThatFailsInAHandlerWaitsForTheEndOfAnOutage` now reads the handler time during the wait, and failed without the fix.

**Cost.** None.
