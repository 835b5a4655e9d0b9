# A caller saved its timeout if the stalled call was answered during its cleanup

**Found by** an independent tester (a model) of the core, which recorded clients' requests.

**Symptom.** A caller waits with `future.result(timeout)` for a callee that has no slot, cleans up for 0.3 s and raises. If the callee answers during the cleanup, 40 of 40 saved `TimeoutError`.

**Cause.** The host doubted an error only while a stalled call was open or abandoned. An answered call left no doubt.

**Attempt, undone.** The stalls of calls counted like [waits for pages](errors-after-a-wait-for-pages.md): from 250 ms on, an error that mentioned a timeout ran again. That repeated handlers' own errors five times, so it was limited to
the first attempt, after which two stalls in turn saved the timeout in 12 of 12 orders. It also [confirmed orders whose seats had been released](rerun-after-a-compensation.md), which is worse than a saved timeout.
The host does not know when a handler's timer starts or expires, so it cannot tell the two cases apart. The bug is open: 2 of 6 orders saved the timeout after the undo.

**Test.** The known failure `TestTimeoutErrorAfterAnAnsweredStalledCallIsNotSaved`.
