# A drain or a takeover filled the other stores, and every function got 429

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Four stores had disks two thirds full. After `burst drain` of one, or 2 minutes after its crash, 24 of 24 new invocations of a small function were refused. The drain never ended, and could not be undone.

**Cause.** Both decisions counted stores and not bytes. A transfer may write down to half a margin below the reserve, and admission stops a margin above it. By reading, `--result-quota` had the same fault.

**Fix.** Neither starts unless the reported sizes of the shards fit on the others, on the disk and in the quota. [The decision](../room-for-moved-replicas.md) has the rule and its limits.

**Tests.** `TestDrainIsRefusedUntilTheOtherStoresHaveRoom`, `TestTakeoverWaitsUntilTheOtherStoresHaveRoom`, `TestReplacementMayBecomeAsFullAsTheOtherStores`, `TestMoveIsForecastForDiskAndQuota`.

**Cost.** While a takeover waits, the groups of the missing store have two replicas, as with three stores. The status says so.
