# After an accepted loss, a cap was exceeded and a shard had no fence

**Found by** an independent tester (a model), by reading. A test on six stores then reproduced both.

**Symptom.** A function with `--max-concurrency 1` had a run in one shard. The shard that owned its cap lost all replicas, and after `burst accept-loss` a second run started.
That shard also reported token revision 0, so a majority of such shards would have extended a revoked token or an ended lease for a node that cannot reach the catalog.

**Cause.** [The comparison after a loss](../function-table-sync.md) covered only the functions. Other shards keep their permits without asking again, so the excess lasted until their leaders changed.

**Fix.** After a loss, the owner assumes that a shard holds all permits of a function until that shard has stated its holding. The ordinary recall collects the statements, and the first grant marks the account.
A refused request counts as a statement, because a shard with a request in flight answers a recall with none. The fence is fetched from the catalog before the shard serves.

Rebuilding all accounts before serving was rejected: two lost shards would wait for each other's coordinators, and one silent shard would stop the functions without a cap.

**Cost.** After a loss, a capped function's first grant needs every shard. Before `burst finalize` that holds in each term of the owner.

**Tests.** `TestShardThatStartsAgainKeepsTheCapAndTheFence` and `TestCapHoldsAfterItsOwnerHasLostGrants`.
