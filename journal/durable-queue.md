# A durable queue for events and waiting requests

**Status:** built. [docs/queue.md](../docs/queue.md) has the contract.

## Problem

Used as a team on Lambda would, 11,219 of 34,723 confirmation e-mails failed, because an `Event` beyond capacity got 429. Of 400 buyers who obeyed
`Retry-After`, the 91st was served 394th. The [queue of calls](queued-calls.md) could not take that work: its records are in every replica's memory, each with a whole version, and a new leader sorts them all.

## Where a queued invocation lives

| Option | Verdict |
| --- | --- |
| Records in memory, as for calls | About 1 KB each on three stores, and a failover that grows with the backlog. |
| The result buckets, which take no memory | A record leaves them only with its whole bucket. |
| **A third kind of table, `kv.DiskTable`** | No hash or filter in memory. Each write reads the old value for the checksum, through Pebble's Bloom filters. A shard keeps a few counters for each function, so a function without a backlog reads nothing. |

The leader caches the first 256 to 512 entries of the index by due time, and scans on a goroutine. A queued record is a `LedgerRecord` with assignment zero, so callers attach to it, and `Complete` saves its error, with the code that existed.

Retries stay in memory. A million failing events would bring them all there, so promotion stops while 1,024 of a function's retries wait in a shard.

## When it leaves

The agreement had `Promote` make a record for the queue of calls. That costs a third commit (`Move`), fixes the version before the wait for a slot, and gives the invocation the priority
of accepted work, ahead of synchronous requests. Instead **a record stays in the backlog until it has its token and its slot**, and `Promote` is its `Accept`. Waiting then costs no commit, a pause or a deploy covers
everything that has no slot, and a timeout means that it has not run.

## Order across shards

Each of 12 shards has a twelfth of the line.

| Option | Verdict |
| --- | --- |
| One shard for a function's queue | IDs are found by their hash, and one shard would take the whole opening. |
| Each shard polls the scheduler, as reruns do | Whichever asks first wins. The shards drift apart like random walks. |
| **Each shard offers its first 8, and the scheduler serves them by due time** | The merge happens where the slots are. A cap's owner already ordered tokens by rank. |

With one offer for each shard, twelve slots that are freed together go to the twelve heads whatever their age, hence 8. Each offer is a request of its own, because the store's pools serve their waiters in the order of asking.

That merge orders only what has reached it. After a `resume` at a cap of 1, the first shard to ask got the token: 40 events started as 13, 0, 1, 2, 3, 33, up to 3 s out of order. A shard's demand is also
missing between its grant and its next request, while it scans, after a change of leader, and while the pacer holds its events back. The manual was weakened at first, which fixed nothing.

| Option | Verdict |
| --- | --- |
| The cap's owner waits a moment before its first grant | A timer for one of five causes, and nothing for a function without a cap. |
| The owner computes a window of the first N records from all shards' reports | It must also poll the shards that have nothing, and all shards poll it. |
| **A shard selects a record only once every other shard's watermark has reached its due time** | One rule ahead of tokens, slots, cells and the pacer. A watermark is the earliest due time that has not been promoted, or the present. It only advances, so it is cached, and the request is a long poll. |

Exact order costs about six calls for each event, and serializes the promotions. That is free at a cap of 1, where the next record is selected while the last one runs. Other functions get a tolerance of 250 ms, so a round of 11 calls
covers 250 ms of arrivals. A sparse backlog still drains one record for each commit, which is about 100 times as fast as it grew. The watermark advances at the commit and not at the proposal, because a pause can fail a promotion.
A shard that does not answer for a second is overtaken: stopping every queue for one shard's outage would be worse.

An arrival with `--queue-timeout` takes the ordinary path, and is queued where it would have been refused, or if its shard has waiting requests. Queueing every request would cost the checkout a commit and its pooled credits.
It cannot overtake another shard's line, because the scheduler gives a freed slot to a waiting offer before it reads the next request.

## Behind synchronous requests

Nothing is preempted, so priority alone would still refuse a buyer while events fill every slot. Events therefore leave an eighth of the slots free, and stop for 250 ms after an arrival was refused.
One slot is always theirs, or a sale that is overloaded for hours would expire its own e-mails.

I had taken slots for the only shared resource. With a handler that returns at once, the backlog drained as fast as the stores' processors allowed, and a synchronous function's p99 went from 7.6 ms to 169 ms.
A store that gets synchronous requests now paces its promotions to keep its processors half idle. The slowest store's pace holds for a function's whole backlog; waiting requests are not paced.

## Cancelling a million

One command for each record would take minutes, during which the rest could start. The epoch is part of the index's key instead: `CancelBacklog` and a deletion start a new one, the ledger promotes no record
of an old one, and the leader saves their errors at its own pace.

The first version had no change ID. Writing the verifier's round showed that a delayed try would cancel work that was accepted after its repeat had been acknowledged. The shard now keeps the last change ID.
My first fix read that ID in the gateway, where only outgoing metadata has it, so every cancellation counted as a repeat. Only the end-to-end test could see that.

## Schedules

A timer in the catalog's leader would need a second commit, in another group, to remember what it has sent. Each due time has one ID and so one shard, whose `Enqueue` also advances that shard's cursor.
`@every` is refused, because its times depend on who evaluates it.

## A saved result that depends on a clock

Expiry and timeouts are the only ones. A wrong clock can end an invocation early, but only one that has not run, with its event kept for a replay.

## Figures

`go test ./test/e2e -run 'TestLoad(Of|During)' -v -queue.events N`. All nodes and the clients shared **three cores** of a busy machine, with 2 hosts of 25 slots. Each figure is from one run.

| Goal | Measured | Verdict |
| --- | --- | --- |
| A million events, each with one result, through kills of a store, a host and a gateway | 100,000 from the Go SDK, all with one result | Met at a tenth of the size |
| The stores' memory stays flat | Anonymous memory 200 MiB before, 240 MiB with 100,000 queued, 275 MiB after their results. In the run with 24,000, the store that had been restarted reached 340 MiB, and the others 230 MiB. | Not shown: Pebble's caches were still filling. A simulation bounds the leader's part. |
| Enqueueing is as fast as invoking | 1,550 to 2,030 a second, against 780 to 910 synchronous invocations | Met; `burst bench sustained` was not run beside it |
| A failover is as quick with the backlog | 40 invocations from the kill took 110 ms without it and 62 ms with 100,000; 54 and 76 ms with 24,000 | Met, within the noise |
| A synchronous p99 rises by under 20% | Unpaced 7.6 to 169 ms. Paced 13.9 to 20.4 ms, and 30 ms in the first seconds, at 150 events a second | **Missed** by these cores, which the stores share with the sandboxes |
| Of 2,000 buyers for 50 slots, none is overtaken by one who arrived a second later | At most 153 ms later, and 233 ms under a cap of 40 | Met |
| They are accepted within 50 ms | p99 28 ms, and 88 ms under the cap | **Missed** under a cap, where shards poll the owner |
