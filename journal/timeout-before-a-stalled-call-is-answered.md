# A caller saved its timeout if the stalled call was answered during its cleanup

**Found by** an independent tester (a model) of the core, which recorded clients' requests.

**Symptom.** A caller waits with `future.result(timeout)` for a callee that has no slot, cleans up for 0.3 s and raises. If the callee answers during the cleanup, 40 of 40 saved `TimeoutError`.

**Cause.** The host doubted an error only while a stalled call was open or abandoned. An answered call left no doubt.

**Fix.** The stalls of calls count like [waits for pages](errors-after-a-wait-for-pages.md): from 250 ms on, an error that mentions a timeout runs again, once. The first version did so on four attempts. On a full fleet, an independent tester (a model) then saw
half of the callers that raised "order cancelled" run five times, if their payloads had a timestamp.

**Test.** `TestTimeoutErrorAfterAnAnsweredStalledCallIsNotSaved`. Two rows of `TestErrorOfAHandlerThatMayHaveStoppedWaitingIsDoubted` expected such a `TimeoutError` to be saved. That test now uses
an error that mentions no timeout, with the same rows.

**Cost.** A caller's real timeout runs once more after a stall. The rerun gets its calls' saved results.
