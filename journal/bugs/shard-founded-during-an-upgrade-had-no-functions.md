# A shard that was founded during an upgrade had no functions

Found by an independent tester (a model). It came with [the comparison of function tables](../function-table-sync.md).

**Symptom.** Three of six stores lost their disks after one of them was upgraded. After `burst accept-loss`, two shards answered 503 for as long as the catalog's leader ran the previous release.
After a rollback the status was healthy, and 19 of 80 new IDs of a deployed function got 404.

**Cause.** The founder wrote an empty state, and left the functions to the shard's leader. The previous release neither fetches them as a shard's leader nor serves them as the catalog's.

**Fix.** At cluster version 7 the founder again writes the current versions with the first state, now with the time for schedules and with pauses.

That left aliases, the canary and the other retained versions missing, as under the previous release, until the leaders of the shard and of the catalog were upgraded: an alias got 404.
The release's catalog does serve them, one function at a time, so the founder now builds whole entries with the code that propagation uses.

**Rejected.** Refusing to found a shard before `burst finalize`: an operator would have to give up the rollback in the middle of an outage.

**Test.** `TestShardThatIsFoundedDuringAnUpgradeHasItsFunctions`.
