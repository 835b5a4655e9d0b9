# The preparation made the AWS SDK ignore a handler's configuration files

Found by an independent tester (a model). The prepared requests filled the SDK's cache of files with "missing".

**Fix.** They read another path. See [first-invocation](../first-invocation.md#state-that-the-preparation-left).

**Test.** `TestPreparationLeavesNoStateThatAHandlerCanSee`.
