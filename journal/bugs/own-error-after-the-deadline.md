# A handler's own error after its deadline ran until its attempts were used up

**Found by** an independent tester (a model) as a lead: under load, two such invocations ended in `Platform.AttemptsExhausted`.

**Cause.** An error after the deadline was the platform's on every attempt if waits for the platform had taken a tenth of the timeout. That is a suspicion, since the handler may not watch its deadline.

**Fix.** It has the bound of every other suspicion: from the fifth attempt on, the error is saved.

**Test.** `TestErrorOfAHandlerThatMayHaveStoppedWaitingIsDoubted` has the case, and fails without the fix. It was not repeated on a cluster.

**Cost.** An error that five late runs in a row have caused is saved as the function's.

## What stays

A handler that gives up on a call which mostly waited for the platform, as a short client timeout does during a wait for space, still runs again on every attempt.
There the cause is measured, so `Platform.AttemptsExhausted` is the true answer.

A function's own error still runs again after a pause that has not caused it (`TestOwnErrorLongAfterAPauseIsSavedAtOnce`, an expected failure). No rule on the host can be exact: a handler can catch a timeout
that the pause caused and raise any error at any later time, and the host then sees the same as for a real error. Saving either one would save both.
