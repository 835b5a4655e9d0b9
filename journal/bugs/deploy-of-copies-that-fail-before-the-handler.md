# A deploy replaced a working version although every copy failed before its handler

Found by an independent tester (a model) of the clients.

**Symptom.** A Node.js function connects a redis@4 client at module level, without an `error` listener. The deploy succeeded, and 10 of 10
invocations saved `Socket closed unexpectedly` without running the handler. 21284de does the same.

**Cause.** A copy runs its pending callbacks between an event's arrival and the handler, and there the client found its connection closed.
The deploy's dry run failed in the same way, but its result was discarded.

**Rejected.** Failing the deploy on any error of the dry run. The stand-in has failures of its own: Python's prints to `sys.__stdout__`, which
a correct function may have detached, and its timeout is not the function's.

**Fix.** The Node.js bootstrap posts `/handler/skipped` if an exception, a rejection or `process.exit` ends it between an event and its handler.
The result then has `FailedBeforeHandler`, which fails the deploy in a dry run and in a warm-up event. The copies without egress still fail no deploy.
The tester's deploy now fails with the stack trace, and the previous version answers 10 of 10.

**Cost and limits.** An update of such a function fails too. A callback that fails only after the handler's entry, or only in an older snapshot, fails no
deploy. Python and Go have no such phase: their threads run concurrently with the handler.

**Test.** `TestDeployFailsIfACopyFailsBeforeItsHandler` fails with the previous bootstrap.
