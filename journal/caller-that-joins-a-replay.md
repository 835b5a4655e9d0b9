# A caller that joined a replay saved a timeout after its callee's host died

**Found by** an independent tester (a model) of the core.

**Symptom.** Payments were replayed, the retries of their checkouts joined them, and the payments' host was killed. The payments ran again and succeeded, but 12 of 12 checkouts saved `Sandbox.Timeout`. So did named calls that joined a client's invocation.

**Cause.** A result had its handler's time only at a call depth above zero, and a replay or a client's invocation has depth zero. Without that time, the whole wait counts against the caller's timeout.

**Fix.** Every result of a handler has the time. Both scenarios now save no timeout.

**Test.** `TestResultAtCallDepthZeroHasItsHandlerTime` failed without the fix.

**Cost.** About 7 bytes in the result of each client's invocation.
