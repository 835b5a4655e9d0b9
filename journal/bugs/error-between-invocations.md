# An error between two invocations became the result of the second

Found by an independent tester (a model) of the clients.

**Symptom.** Redis closes the connection of a frozen Node.js sandbox whose client has no `error` listener. 10 of 10 following IDs saved
`Socket closed unexpectedly`, although their handler never ran. An unawaited `fetch` of the previous handler did the same.

**Cause.** The bootstrap runs pending callbacks after it has received the event, and posted their error as that event's.

**Rejected.** Running the callbacks before the poll cannot see what happens during the freeze. Inferring the case from a missing entry time misses
`process.exit` in an `error` listener, which posts no result.

**Fix.** After [`/handler/skipped`](deploy-of-copies-that-fail-before-the-handler.md), a session that has finished an earlier run returns `ErrStaleSandbox`,
and the invocation runs again. That uses no attempt, because one restart of a database can leave more stale sandboxes than an invocation has attempts.
A new copy still saves the error, so reruns end. The tester's script now has 0 of 10.

**Regression.** That rerun first went through the store, which took the next idle sandbox and delayed each move by up to 2 s. An independent tester (a model)
of this fix ended the PostgreSQL connections of 50 idle sandboxes, and the next invocation took about 90 s. The host now restores a new copy in the same slot.
Killing the version's idle sandboxes was rejected: other hosts have stale ones too, and one stray error would cost every healthy one.
`TestStaleSandboxIsReplacedWithinTheRun` fails without the replacement.

**Cost and limits.** One restore for each stale sandbox. A snapshot with an earlier bootstrap needs a deploy or an update. An error that arrives after the
handler's entry is still its result, since the handler may have had effects.

**Tests.** `TestErrorBetweenInvocationsIsNotTheNextResult` fails with the previous bootstrap, and `TestStaleSandboxUsesNoAttempt` if the rerun uses an attempt.
