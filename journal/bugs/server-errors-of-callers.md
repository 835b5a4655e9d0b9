# A caller's 5xx response escaped the checks of its failures

**Found by** an independent tester (a model) of the changes to calls between functions.

**Symptom.** With Express, which turns every error into a 500, 5 of 5 rejected orders were charged during the next buyer's invocation. And with the callee's host paused,
4 of 4 orders were charged and saved a 500 without a ticket.

**Cause.** The host discarded a failed caller's sandbox, and ran a failure again that the platform had caused, only for a function error.

**Fix.** A function URL's 5xx or malformed response counts as a failure in each of those rules. `TestServerErrorOfAURLCountsAsTheCallersFailure` shows it, and both cases now pass.

**Cost.** A caller's 5xx costs a restore. A handler that catches its error and answers below 500 still leaves its unsent calls to the next invocation.
