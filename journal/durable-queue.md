# A durable queue for events and waiting requests

**Status:** built, and since changed by [one queue for events](one-queue-for-events.md) and [waiting without polling](waiting-without-polling.md). [docs/queue.md](../docs/queue.md) has the contract.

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
The first version missed a shard that answers but cannot promote, for lack of space or with 1,024 retries waiting, which then held all the others. It now lets them pass after the same second.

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
At first one machine's clock sufficed, and now [it takes those of most stores](bugs/one-wrong-clock-expired-the-queue.md).

## Figures

`go test ./test/e2e -run TestLoad... -v -queue.events N`. All nodes and the clients shared an otherwise idle 32-core AMD EPYC virtual machine and its one disk, with 2 hosts of 25 slots. Each figure is from one run unless it lists more.

| Goal | Measured | Verdict |
| --- | --- | --- |
| A million events, each with one result, through kills | `TestLoadOfQueuedEvents`: 1,000,000 from the Go SDK, all with one result. They drained at 3,745 a second while two stores, both hosts and both gateways were killed in turn. A second million, on three cores, also had two stores and their gateway killed during the calls, with the same outcome. | Met |
| The stores' memory stays flat | Go's heap goal was 282 to 289 MiB with 250,000 queued, 293 to 296 with a million, and 289 to 294 after their results. Anonymous memory rose from 290 to 410 and 720 MiB. | Met for the heap. The rest is outside it, and within Pebble's cache of 512 MiB, which was still filling. |
| Enqueueing is as fast as invoking | `TestLoadOfEnqueueing`, alternately, 800 senders and 1,200 slots: 27,160, 27,302 and 26,118 a second, against 19,706, 20,373 and 20,879. The SDK enqueued 13,500 to 19,100 through one gateway. | Met with the same client. `burst bench sustained --reuse`, offered 27,000 a second on as many slots, was overloaded and refused half; its ceiling was not searched for. |
| A failover is as quick with the backlog | 40 invocations from a store's kill took 33 and 34 ms without it, and 26 and 32 ms with a million | Met |
| Of 2,000 buyers for 50 slots, none is overtaken by one who arrived a second later | `TestLoadOfWaitingBuyers`: at most 48 ms later, and 240 ms under a cap of 40. Before the watermarks, 45 and 290 ms, at the same throughput. | Met |
| They are accepted within 50 ms | p99 4.3 ms, and 6.2 ms under the cap | Met. On three busy cores it had been 88 ms, which I wrongly blamed on the polling of the cap's owner. |

### A synchronous function beside the backlog

`TestLoadBesideABacklog`, with 150,000 queued. The goal is a p99 that rises by under 20%.

| The events' handler | Events a second | p99 of a function that returns at once, ms | p99 of one of 20 ms |
| --- | --- | --- | --- |
| 200 ms, as the e-mails had | 210 | 5.8 to 6.8 (+17%) | 25.5 to 27.1 (+6%) |
| 50 ms | 720 | 5.1 to 8.6 (**+69%**) | 26.0 to 29.0 (+12%) |
| Returns at once | 2,600 to 3,150 | 5.2 to 11.8 (**+127%**) | 25.4 to 32.6 (**+28%**) |
| The same, a million queued | 3,840 | 5.9 to 15.6 (**+164%**) | |

The goal is met for handlers that do work, and **missed** for short ones, by 3 to 10 ms. The added time does not depend on the synchronous function. The processors were half idle, so the pacer did not act.
The likely cause, which was not isolated, is that each of a request's two commits waits for a sync that is already under way, here on a disk that three stores share.

| Option | Verdict |
| --- | --- |
| Pace by the share of time with a commit in flight | 500 synchronous requests a second fill that alone, so any steady traffic would hold the queue at its minimum. |
| Start events only as fast as synchronous requests arrive | It meets the goal by the first row. A site with 50 requests and 1,000 events a second would then expire its events, to save 5 ms. |
| **Keep the pacing by processor time** | `--max-concurrency` on the queue's function gives the first row to whoever needs it. |

Neither of the first two was built then. The next section replaces that choice.

### Where that time went

The test now sends at random times, alternates twice, and divides each request into phases. The runs below had 200 requests a second and two handlers that return at once, on an otherwise idle 32-core AMD EPYC virtual machine, built without cgo.
Each row is one run. The rates are means that include the pacer's ramp, so the peaks are higher.

| Variant | Events a second | p99 alone, ms | Beside: p99 (acceptance; answer) |
| --- | --- | --- | --- |
| Pacing by processor time | 1,217 | 6.5 | 12.9 (7.1; 7.0) |
| The stores on a tmpfs: syncs take 0.07 ms, not 0.5 | 1,071 | 6.1 | 11.9 (6.0; 6.7) |
| A: no least interval between rounds | 1,392 | 6.3 | 12.4 (6.5; 6.7) |
| B: A, no wait for a round in flight, and no moderation of streams | 1,231 | 6.5 | 9.9 (4.5; 5.4) |
| A, and the events' commands wait up to 10 ms for a round | 887 | 6.8 | 10.4 (5.4; 6.1) |
| B with that wait | 927 | 6.4 | 9.4 (4.4; 5.4) |
| A fixed rate | 975 | 7.0 | 11.0 (5.0; 6.7) |
| B at that rate | 978 | 7.0 | 9.1 (4.2; 5.7) |
| A fixed rate | 297 | 7.3 | 7.1 (3.3; 4.4) |

**The disk was a wrong guess.** The time is in the two commits, and about half of it is batching: the events' rate turns on the spacing of rounds and of streams' writes, and a synchronous request then waits for it too.
Without any batching the rise is still 30 to 50%, whose cause was not isolated. Removing the batching would also cost the [CPU time that it saves](store-rounds.md). No variant met the goal at 1,000 events a second.

So a store with synchronous requests now starts events only **100 a second faster than it gets submits**. That answers the objection above: queued submits count, so a steady flow of events builds no backlog, and a sale raises the limit with its own rate.
Only catching up is slow. The limit ends for events that have waited a tenth of their maximum age.

| Three alternating runs | Events a second | p99 alone to beside, ms |
| --- | --- | --- |
| Before | 1,472; 1,230; 1,369 | 6.9 to 15.0 (+117%); 6.5 to 13.9 (+114%); 6.9 to 14.2 (+106%) |
| **With the limit** | 394; 393; 386 | 6.9 to 8.1 (+17%); 6.5 to 7.3 (+12%); 6.8 to 8.1 (+19%) |
| Events of 50 ms; a function of 20 ms (one run each) | 379; 355 | 6.2 to 7.3 (+18%); 25.4 to 26.6 (+5%) |
| A limit of 200; of 50 (one run each) | 511; 316 | 7.8 to 10.1 (+29%); 6.5 to 8.1 (+25%) |

The goal is met **without a margin**: the run with the lower limit missed it, so the noise is as large as the distance. The limit was chosen for this load, and no higher rate of requests was run. From about 400 to 1,100 a second on three stores, the events should turn on the batching of rounds that the requests alone would not, and miss the goal.
**The price:** beside 200 requests a second, three stores catch up at 500 events a second and not 3,000, so a million take 33 minutes and not 5.

### The stores' memory

The figures above came from a build with cgo, in which Pebble's cache is outside the heap. A release has none, so the collector's headroom multiplies the cache. One run of `TestLoadOfQueuedEvents` with a million events, on three cores, gave each store another cache:

| Cache, MiB | Anonymous memory with 250,000 queued | Highest | With 500,000 left, about | After the results |
| --- | --- | --- | --- | --- |
| **512** | 351 | 966 | 691 | 508 |
| 192 | 364 | 710 | 574 | 372 |
| 128 | 365 | 509 | 455 | 375 |

So the growth is the block cache, which the drain fills with the queue's blocks. **Memory is bounded, within the manual's 1 GiB, and not flat.** The verification at a start had a cache of the same size for blocks that it reads once, and now has 16 MiB. That was not measured.

The cache stays at 512 MiB. At 128, `BenchmarkMissingKey` took 8% longer with 4 million results, but the Bloom filters of a day's results would no longer fit, and each miss reads a whole table's filter.
Pebble has no reads that bypass the cache. Sizing it by the tables with `Cache.Reserve` is the next step. It needs a run with tens of millions of results, because the cache has four shards for each processor and a filter must fit into one.

On those three cores, which other work shared, 40 invocations from a store's kill took 74 ms with 240,000 queued against 46 without, 80 against 54 with 400,000, and 462 against 38 in the run with a million and the small caches.
The last was not explained, and the figure on 32 cores was not repeated.
