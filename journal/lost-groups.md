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
| Wait for an operator when a majority of a group is empty | Built later; see below. |

**Accepting a loss.** The directory names one founder. Its first term and index are 2^40 above those of the last founding, also across restores, because routers and hosts
ignore a lower term and former replicas remember a configuration's index. The functions were at first entries in the same write as the first state, because letting the catalog send them later
would have answered 404 meanwhile. The shard's leader now [fetches them before it serves](function-table-sync.md). An empty catalog would reissue generations and epochs that shards remember, and collect every chunk, so its loss needs a restore or a new cluster.

**Wrong guess.** The wiped store's first state seemed to have no other use. It also told peers that a group has four voters, with which they skip one silent store, and
`TestNoTimeoutEndsTheWaitForALateStore` hung. An empty replica now takes that from the first directory.

**Tests.** `simulation_loss_test.go` and `test/e2e/lostshards_test.go`.

**Result.** In one run of the nine-store fault on three busy cores, the status named the four lost shards, and none of 4,707 accepted IDs got a wrong answer. 340 stayed unavailable,
and a deploy did not finish meanwhile, because it must reach every shard. Only placement by zone can prevent the loss itself.

## A lost quorum

**Problem.** Two of three replicas committed while the third lagged, and then lost their disks. Their polls found the third's log, and the group went on without those commits.

**Rule.** An empty replica starts Raft only if the voters that have not answered with their data are fewer than a quorum, in the newest configuration and in each pending one.
It also keeps its floor while they are not. The survivors need no rule, because they are no quorum without an empty replica.

| Option | Verdict |
| --- | --- |
| Go on if the survivor was the leader and never restarted | It cannot tell two dead peers from a partition behind which they elected another. |
| Let hosts and routers testify to the last term | A term bounds no index, and they restart too. |
| A flag on the survivor, like `--trust-disk` | It stays in the unit file, and then accepts the next loss. |
| Record the acceptance in the directory | With three stores, the directory has lost its quorum too. |
| **`accept-loss` calls every store, and counts only in the memory of a replica that is waiting** | Chosen. A restart in the next second needs a repeat, which the status asks for. |

Three cases need no operator. An empty replica that got its floor before the second disk was lost still elects a survivor that has reached it. A replica that was discarded because the leader had
all its records counts as intact while that leader is. The founder of an accepted shard has had no follower while its term is the founding one.

The first term after an acceptance is the next multiple of 2^28, because routers and hosts ignore a term below the lost leader's. The catalog takes such a term as the sign to skip 10^9 of each counter,
end all epochs and send every function again. Without that, a deploy after the acceptance got a generation that the shards had seen, and was acknowledged while the old code ran.

The rule also ended a rare failure of the older simulation. Empty replicas had started Raft before the founder wrote its state, so their floor was zero. One then won an election with the
founder's snapshot and without its entries, which hold the functions.

**Limit.** A rolled-back disk cannot be told from a lagging one, so it counts as intact.

## Evidence against a second cluster

`--bootstrap auto` had only running nodes as witnesses. Every node now saves its cluster's ID. A node with one stops empty stores from founding a cluster, and if it starts too late for that,
it refuses a cluster that was founded automatically. It follows one that an operator has restored or forced. If the stores and a gateway all have empty directories, their inputs are those of a first start, byte for byte,
so only a flag can decide: `--bootstrap never`.

## Repeats of the acceptance

A replica reports an acceptance again, so that a repeat before the election succeeds. That hid a second loss: if the survivor was emptied before the others had caught up, the status asked for
`accept-loss` again, the command took the old acceptance for the new one, and the shard stayed without a leader until those stores restarted. An acceptance now counts only while a survivor exists.

After three of six disks were lost, three runs on overloaded cores did not become fully replicated, which looked like slow replication. The groups had caught up within a second. One version had been deployed 30 s before,
and no host had stored all of it yet: they logged `chunk not found` too. Its chunks on just those three stores had no copy left, which the status said. When the hosts have the versions, the repair takes under 5 s.

## A remedy that came too early

On two cores the status once advised `accept-loss 1` although the directory had lost its quorum too, and the command timed out. An empty store reports at once that it lacks a shard, but that a quorum is lost only after its poll.
The status now names the command only when the catalog and the directory each await the acceptance, or have a leader and a majority with data. The command repeats the acceptance while it waits for the directory, for replicas whose poll ends later.
