# A failed order's error was held back until its payment had charged

**Found by** an independent tester (a model).

**Symptom.** A handler timed out on a queued payment, released the seat by a call, and raised. 15 of 15 orders were charged 10 s later, and then saved "the payment failed".

**Cause.** The time in the queue made the error provisional, so the caller was suspended until its calls were answered. That kept the payment from being cancelled, although the recorded release let no rerun end in another way.

**Fix.** A call is superseded once the handler has closed it and made another call or a write. Its wait then makes no error provisional, and is not awaited.
A timer that leaves the call open had the same bug. There a later call supersedes it if the handler fails within 250 ms of that call's answer.

Making such an error final would also have ended the asynchronous retries of every handler that has given up on an optional call.

**Cost.** If another branch makes a call between the timeout and the error, that error is saved, where a rerun might have succeeded. The queued call is cancelled, so the result is consistent.

**Test.** `TestFailureAwaitsAQueuedCallOnlyIfTheRunHasNotGoneOnWithoutIt`.
