# Parallel calls timed out in the queue for the host's memory

**Found by** an independent tester (a model) of the core.

**Symptom.** Of 40 small parallel calls with chunked encoding, four ran at a time, and the caller saved `Sandbox.Timeout`. So did a caller of 24 calls of 5 MB.

**Cause.** A call of unknown length held 6 MiB of the run's 24 until its answer, and the wait for that budget counted as the handler's time.

**Fix.** A call keeps only the length that it has read, and the wait is a stall [once the call can start](timeout-behind-the-payload-budget.md).

**Test.** `TestWaitForThePayloadBudgetIsNotTheCallersTime` failed without the fix.

**Cost.** A handler that fills its own budget can outlast its timeout by the limit of a stall, a minute, and then runs again.
