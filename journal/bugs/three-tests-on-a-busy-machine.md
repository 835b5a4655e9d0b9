# Three tests that assumed the order of two events

**Found by** a model, in repeated runs on busy cores. The product was right in each.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestStoreRefusesToJoinAClusterWhoseLastUpgradeIsNotFinalized` | 5 of 5 runs: "store-0 is not running" | It stopped a store that exits by itself. | It requires the exit. |
| `TestShardThatStartsAgainHasRoutingAndNoPastSchedule` | 2 of 10 runs: 429 "no scheduler with a host is reachable" | By reading, the new shard led before its store had reached a scheduler. | Its submits wait while they get that one refusal. |
| `TestOutputReachesAnOpenTelemetryCollector` | Once: the lines of a crash arrived twice | The handler had waited 20 ms for a CPU, so its exit was not saved, and it ran again. | It expects the lines of each attempt that the result reports. |
