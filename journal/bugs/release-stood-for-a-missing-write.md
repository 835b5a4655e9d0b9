# A release after the replay's own delay stood for a missing write

**Status.** Fixed for a timeout that closes its request. Open for a timer that leaves it open, and for a missing call.

**Found by** an independent tester (a model).

**Symptom.** A deterministic handler paid and sent its ticket beside an optional call that failed. After a lost host, 4 of 4 reruns released the seat and saved "failed".

**Cause.** The rerun lacked [the write after that failure](write-of-another-thread-after-a-failure.md), so its next, new call waited until the handler's timeout closed it. Writes are then held until the run has repeated every output.
But a write was matched before it was held, so the release counted as the missing one, and passed.

**Fix.** Once a handler has closed a waiting call, no write is matched until the run has repeated its other outputs, so that run diverges. Each write also polls the sockets of the waiting calls, because it could overtake the closure.
In the model, 44 of 200 were wrong and none is.

That state lasts for the rest of the run, and the same tester made 3 of 3 deterministic orders diverge whose SDK only retried the waiting call.
Ending it with the next identical request cured that, and **was undone**: a second tester's handler timed out on the held write during the backoff, and its retry then let the release leave, 3 of 3.

| The hold | A release for the missing write | A release after a held write | A retry, a fallback or a warning after the timeout |
| --- | --- | --- | --- |
| None | Wrong | Right | Right |
| Until a retry | An error | Wrong | Only a plain retry is right; the others get an error |
| **For the rest of the run** | An error | An error | An error |

Only the last has no wrong result among these cases, so it stays, although it fails handlers that had succeeded.

**Cost.** A run whose other thread would still have made the recorded write now diverges too, if the handler has given up on a waiting call before.

**Open.** `Promise.race` on the waiting call closes nothing, and its release looks like the late write of a slower thread. Holding writes by time [fails ordinary branches](short-timer-of-a-diverged-rerun.md).
If the new call waits for a slower thread's recorded *call*, the release is held only until that call, and then leaves: 4 of 4 for that tester. Holding every write until the handler sends that call again was built: the release stayed held, and the model passed. But a handler that logs the timeout before its own retry then never reached the retry, and no divergence ended its run. It was not kept.
The cause is that a rerun's fast thread is ahead of its slow one. Pacing the answers removes that, and [had released a seat itself](write-of-another-thread-after-a-failure.md).

**Tests.** `TestReactionToTheTimeoutOfAWaitingCallRepeatsNoWrite`, `TestWriteThatOvertakesTheClosureOfAWaitingCallIsHeld` and `TestReactionToTheTimeoutOfAHeldWriteStaysHeldAfterARetry`.
`TestRetryOfAWaitingCallLetsTheRecordedWritePass`, `TestReactionToAnOpenTimerOnAWaitingCallRepeatsNoWrite` and `TestReactionToTheTimeoutOfAWaitingCallStaysHeldAfterTheRecordedCall` are expected failures.
