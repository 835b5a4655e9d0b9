# `BURST_INVOKE_TOKEN` cancelled invocations and read failed events

Found by an independent tester (a model) of the guards. The manual lets that token only invoke and read results, but it had every route of the scope `invoke`, for every function.

**Fix.** Cancelling an invocation, and reading and replaying its failed event, need the permission `ManageInvocations`. The scope `invoke` includes it, and the configured token does not.
A program that did these with that token needs a scoped one.

**Test.** `TestInvokeTokenDoesNotManageInvocations`.
