# Groups that started again from nothing

**Problem.** Three of nine stores returned with empty disks. The shards that only they held served from an empty state: 270 of 3,953 accepted IDs were lost or wrong,
and the status named no shard. Under the first directory, a wiped initial store wrote the same first state as at the bootstrap, and three of those confirmed each other.
Under a later directory the same shards stayed unavailable, with no message and no remedy.

**Rule.** Only a process that the directory names writes a first state. Its ID is random and only in memory, so no wiped or rolled-back disk can have it.

| Option | Why not |
| --- | --- |
| The directory records that a group has served | A wiped store may get an outdated directory, and the directory group cannot record its own start. |
| Founder IDs on disk | An image of a machine that waited for the bootstrap would found its groups again. The cost of memory: a crash of all of a shard's stores within the bootstrap needs an operator. |
| An explicit `init`, as in CockroachDB | It breaks every documented first start. `--bootstrap never` gives the same guarantee after it, and `auto` uses any running node as a witness, for 2 s more at the first start. |
| Wait for an operator when a majority of a group is empty | Safer if the survivor lagged, but it changes a recovery that works today. Not built; the manual states the limit. |

**Accepting a loss.** The directory names one founder. Its first term and index are 2^40 above those of the last founding, also across restores, because routers and hosts
ignore a lower term and former replicas remember a configuration's index. The functions are entries in the same write as the first state. Letting the catalog send them later
would have answered 404 meanwhile. An empty catalog would reissue generations and epochs that shards remember, and collect every chunk, so its loss needs a restore or a new cluster.

**Wrong guess.** The wiped store's first state seemed to have no other use. It also told peers that a group has four voters, with which they skip one silent store, and
`TestNoTimeoutEndsTheWaitForALateStore` hung. An empty replica now takes that from the first directory.

**Tests.** `simulation_loss_test.go` and `test/e2e/lostshards_test.go`.

**Result.** In one run of the nine-store fault on three busy cores, the status named the four lost shards, and none of 4,707 accepted IDs got a wrong answer. 340 stayed unavailable,
and a deploy did not finish meanwhile, because it must reach every shard. Only placement by zone can prevent the loss itself.
