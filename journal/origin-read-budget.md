# The origin's read budget, and when to hedge

## Problem

A dead peer should cost about 10 ms, so readers hedge early. On a saturated processor or link, live peers
miss that deadline too. The starting design's two reads per chunk would then give 2x against a goal of 1.1x.

## Decisions

- **Second reads are a budget per version.** 3% of first reads are free for a short silence, and 8% after 40 ms
  or a loss, which covers one root's stripe (6.25%). Beyond that a reader needs 200 ms of silence and a search.
- **No timeout or broken connection permits a third read.** My first version counted a disconnected holder as
  lost, so every host that was cut off from its peers, but not from the stores, could have read everything. A
  holder is now lost only if it reports a miss or has left the cluster.
- **The verdict is made when the reply can be sent,** not when the request arrives. A root that dies with a
  stripe subscribed is charged only for what was sent.
- **Readers probe; servers send no keepalives.** The server then needs no timer, and the reader gets round
  trips to adapt to.

## The first timeout collapsed

It was twice the smoothed peak round trip, between 8 and 120 ms. With the race detector, 20 Mbit/s links and 21
to 32 hosts, needless hedges added the load that caused more. No other test showed it. Origin reads, one run
each, in the scenario tests of `internal/delivery/swarm`:

| Scenario | First timeout | With `exchange.Congestion` |
| --- | --- | --- |
| Herding on a 4 Mbit/s origin | 2.42x | 1.02x |
| Top root killed or silent | 2.48x, 2.98x | 1.02x, 1.06x |
| No fault, 20 hosts | up to 1.17x | up to 1.01x |

Three things changed together, and I did not separate them: the limit became 2 s, each recent silence but one
doubles the timeout, and hosts and stores share the estimate. Later, silences in reports were divided by that
slowdown, and hedges were withdrawn when the parent answers again. The latter gave 2,115 and 2,667 ms against 2,297
and 5,514 ms for 24 MB at 200 Mbit/s, alternating, at a load average of 130 to 180: weak evidence.

## Three stores had three budgets

I had argued that a reader asks a third store too rarely to matter. Running the unchanged scenario tests on two cores,
beside another test binary, broke the promise: 3.05x, 3.20x and 3.23x, with every chunk first read at all three stores.
Among many congested readers, some took each store for silent. Two other runs failed a fetch after 20 s. I did not trace
those; the likely cause is that a spent budget kept redirecting to the silent root, although other hosts had the chunk.

- A store that does not own a chunk now asks the owner for the verdict. It uses its own budget only if it cannot reach the
  owner itself within 300 ms, or 5 s once the owner has proved slow. The third store always waits 5 s for the second.
- A reader's hedge for a chunk that is already on its way to it is never a second read.
- A spent budget with silent holders orders a search.

Under the same conditions, with as many missed probes (up to 936), all 30 scenario runs passed. Of the 18 without a store
failure, 14 read at most 1.07x; the others read 1.42x, 1.88x, 1.99x and 2.15x, where stores timed out on each other.

## Results

Seeded simulation of the production budget, where all 32 hosts bypass the trees (worst of ten seeds):

| Faults | Reads |
| --- | --- |
| None | 1.00x |
| Half of all probes late | 1.03x |
| Half of all probes time out for 5 s, and eight crashes | 1.20x |
| 90% of probes time out for 5 s | 2.03x |

On 104 hosts over 21 machines, with the busiest server killed, `burst` read 1.01x. With a SeaweedFS bucket, its own
counter showed 1.00 to 1.02x when healthy, failing one request in five, or truncating one body in five. With
replies delayed by up to 1.5 s it showed 1.00x once, and 1.43x at a load average of 120. That was before
the stores shared a budget. Our count was 1.21x in that run; a
read of the bucket now outlives its caller so that it is counted, but I did not confirm that as the cause.

Latency of faults on a failed root's stripe, 368 concurrent readers on 23 hosts (`BenchmarkFault`, cef5e9b,
quiet 32-core EPYC, one process, three runs; the median fault takes 0.4 ms):

| Top root | p99, ms | Maximum, ms | Origin reads |
| --- | --- | --- | --- |
| Killed | 3.4 / 2.6 / 2.9 | 5 / 10 / 8 | 1.06x |
| Silent | 58 / 48 / 43 | 123 / 98 / 57 | 1.06x |

The goal is 50 ms, which one silent run misses. Over all faults the p99 was 8 to 16 ms in both cases.

## With owners: no shares

The percentage shares existed so that a crashed root's stripe, 6.25% of a version, was read again without a search, which
took 200 ms to open its connections. An [owner](chunk-owners.md) has under 2% and is connected to its whole cell, so the
shares and the per-version state are deleted (d2074f7). A dead or silent holder now always causes a search, which finds the
hosts that run the version. An eviction causes none before the third read, and the count of two starts again after a failed search 30 s after the last read, so
`drop-caches` needs no reset. The price: a chunk that only a silent top owner has waits 200 ms, not 40.

| Scenario, load average about 50 | Trees with shares | Owners without |
| --- | --- | --- |
| Herding on a 4 Mbit/s origin, three runs | 1.00x | 1.00x to 1.06x |
| Top owner killed or silent, 21 hosts, six runs | 1.00x to 1.08x | 1.01x to 1.03x |
| Simulated: half of all probes time out, eight crashes | 1.20x | 1.30x |
| Simulated: 90% of probes time out | 2.03x | 2.00x |

What went wrong on the way:

- **The count started again after 30 s without a search.** The origin records only the owner as a holder, so an owner that
  lost its disk read its share again, although its readers had it. Wiping three hosts in turn, one every 12 s, took a version to
  3.4x in 100 s, with no bound. A third read now always needs a search.
- **A search ended at the first missed probe.** With one dead owner of four and one host that had everything, the origin sent
  1.11x. A search now waits until each host has answered or has been silent for 200 ms: 1.00x in twelve runs.
- **Starved stores granted first reads twice.** With the race detector on two threads, the busiest of 24 hosts killed, reads
  were 1.15x, nearly all of the excess first reads. A timeout of 1 s instead of 300 ms gave 1.21x, 1.66x and 1.96x on a busier
  machine. The timeout is now 60 steps that each pass through the run queue, so it stretches with the store's own delay:
  1.00x, 1.00x and 1.01x. It does not help when only the other store is overloaded.
- **I blamed the congestion discount for runs of 10 s** with a silent owner. The reads ended after 1.4 s, and the rest was the
  test's shutdown.
- **Herding under that starvation failed a fetch after 20 s**, as it did with the trees. Every fetch without a usable store
  polled each 80 ms, which took about a sixth of the process's CPU. The delay now grows with the wait: three runs passed, at 1.10x to 1.34x.

## The bound and eviction

Two known issues passed 3x: caches smaller than the current versions, and about seven rollbacks with caches of the documented size. In both, no host has the chunk that a start needs.

| Option | Verdict |
| --- | --- |
| Refuse the third read | The function would stop for good, to protect an origin that is not overloaded. Admission never refuses because a version is cold. |
| Pin the previous version too | It moves the case to rollbacks among three versions, doubles the smallest useful cache, and does nothing for a cache that is too small. |
| **State the bound for each load** | What it protects against is a burst that multiplies reads, and that holds at every load. |

So it was made a limit of promise 4, and `TestOriginBoundHoldsForEachLoadWhenNoCacheCanKeepTheVersions` and `TestOriginBoundHoldsForEachRollback` check each load.

## A version that has used half of its bound is protected

Two things still let a version's reads grow without end although the caches had room: each rollback on hosts whose disks are full of other functions' ordinary copies, and each restart of the stores in a fleet that [skips searches](bounded-peers.md).
Both precautions are too expensive for all versions, and the stores already share and save each version's count.

| Option | Verdict |
| --- | --- |
| Home hosts store every previous version | Not built. It doubles what moves when a fleet grows, ahead of the sale's own version, and misses rollbacks among three. |
| The catalog marks a version that became current twice | Not built. It needs a stored field, and also keeps versions that cost no read. |
| Stores save the holders of each chunk | Not built. It adds a file, and redirects a grown fleet to a few old hosts. |
| Never skip a search | That was the collapse on 2,000 hosts. |
| **Take both precautions from 1.5x on** | Built. One more complete read before they apply leaves a version at 2.5x. |

The catalog names such versions to the schedulers when their function changes, and the two home hosts store them after all home copies and before the other copies. A restarted store redirects the reader of such a version to itself,
after which a host of any release searches in full. A catalog of the previous release sends no size, and neither precaution applies then.

**Restarts.** 17 hosts in one process, of which one has the version, and the others skip searches: five restarts of the stores read 4.6x before, and 1.7 to 1.8x in three runs after (`TestOriginBoundHoldsOverRestartsOfTheStores`, which now makes four).

**Rollbacks.** Separate processes: four hosts with 440 MB each, and two versions of 116 MB that share 26. Eight functions with 32 MB of their own are redeployed before each rollback. The reads of the two versions, one run each:

| Rollbacks | 2 | 4 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- |
| Before | 0.80; 0.85 | 1.01; 1.21 | 1.28; 1.47 | 1.56; 1.47 | 1.56; 1.78 |
| After | 0.80; 0.84 | 1.02; 1.19 | 1.30; 1.53 | 1.64; 1.53 | 1.64; 1.53 |

In a second run after the change, they stayed at 1.73 and 1.55 from the seventh rollback to the twelfth. No run of the old build was continued to 3x.

**What remains has no fix.** If the caches cannot hold two versions at once, each change between them needs chunks that no host has, and the only other answer is to refuse its starts. Caches of the documented minimum are such a case.
