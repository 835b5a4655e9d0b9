# A bounded reconnectStrategy failed every copy while Redis was down

Found by an independent tester (a model). 5 of 5 copies saved `Runtime.AfterRestoreError`, although the handler had a fallback.

**Cause.** The rejection of node-redis's `connect` escaped from the step before the hooks.

**Fix.** Both clients of Redis share one wait, which ends at the first failure and never throws. With the default strategy, node-redis used to delay each copy by 5 s in an outage.

**Test.** `TestHandlerRunsWhileRedisIsDown`.
