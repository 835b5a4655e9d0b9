# A shard that started again queued a week of every schedule

Found by two independent testers (models). A function that was seconds old got over 500 invocations for times before it existed, and its handler ran for those of the last six hours.

**Cause.** The founding commands had no time of receipt, so the schedule's cursor stayed at zero, and the walk began seven days back.

**Fix.** The entries of [the comparison](../function-table-sync.md) get that time as every other entry does.

**Test.** `TestShardThatStartsAgainHasRoutingAndNoPastSchedule`.
