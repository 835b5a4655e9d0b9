# The preloaded `fetch` broke a handler's import of undici 7

Found by an independent tester (a model). The package took the older global dispatcher of Node.js for its own, and its interceptors failed.

**Fix.** That dispatcher stays hidden until a fresh process would have installed it. See [first-invocation](../first-invocation.md#state-that-the-preparation-left).

**Test.** `TestPreparationLeavesNoStateThatAHandlerCanSee`.
