# A Node.js invocation started in the previous one's `AsyncLocalStorage` context

**Found by** an independent tester (a model) of the functions: 10 of 10 anonymous invocations ran as the previous one's user.

**Cause.** The bootstrap scheduled its next poll from the callback that sent the result, which runs in the handler's context.

**Fix.** It schedules the poll in an `AsyncResource` that was created before the first event.
`TestNodeInvocationStartsOutsideThePreviousAsyncContext` covers `run` and `enterWith`, and the tester's case was rerun and passes.
The cost is one change of scope for each invocation.
