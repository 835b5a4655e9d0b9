# A wait for pages expired a handler's own timer, and that error was saved

**Status.** Fixed, but for short waits and for errors that do not mention a timeout.

**Found by** an independent tester (a model) of the core.

**Symptom.** `fetch(url, {signal: AbortSignal.timeout(2000)})` against a server that answers at once saved `TimeoutError` on attempt 1, if the caches were empty and the
bucket had 30 or 100 ms of added latency.

**Cause.** A page fault blocks a process as a pause does, while its timers run on. The host doubted an error after a pause, but after a wait for pages or a CPU only near the deadline.

**Fix.** `findTimerFault` makes an error of the first four attempts the platform's after a second of waits for pages, or after 250 ms of waits for pages and a CPU if its type or
message mentions a timeout, a deadline, an abort or a cancellation. The tester's script on two hosts saved 12 errors in 24 cold Node.js invocations before, and none after: each succeeded on attempt 2.

| Option | Verdict |
| --- | --- |
| Doubt every error after 250 ms of either wait, as after a pause | Not built. A pause is a fault, but these waits are routine on a busy host, where every declined card would run five times. |
| Rerun on the same host, which now has the pages | Not built. It needs a new field between nodes. In the script, the first rerun always succeeded. |

**Cost.** A handler's own error runs again after a slow cold start, and a real timeout of its server up to five times on a saturated host.

**Tests.** `TestErrorAfterAWaitForPagesIsNotSaved`, `TestWaitForACPURepeatsOnlyErrorsThatMentionATimeout`, and the expected failure `TestRenamedTimeoutAfterAShortWaitForPagesIsNotSaved`.
Two rows of `TestFailureThatAStallMayHaveCausedIsAPlatformError` required that errors after waits of 1 and 50 s be saved. They now require a rerun, and two new rows test the rule for deadlines.
