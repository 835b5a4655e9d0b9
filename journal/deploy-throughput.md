# Deploy throughput, lone cold starts and idle hosts

All figures are single runs on 12 cores of a shared 32-core AMD EPYC virtual machine, beside other load. None is
from separate machines. `scale.md`, section 9, has the problem: 16 to 26 deploys a second, and a collapse at 320.

## Rooflines for one small Python version

| Resource | Cost | Limit |
| --- | --- | --- |
| The client's and one gateway's link | 20 MB of bundle | 6 a second for each Gbit/s |
| Each of three stores' links | 3 MB of new chunks | 39 a second at 1 Gbit/s |
| Host CPU | 2.7 s before, 1.5 s now | 8 a second on 12 cores |
| A top root's link, 32 cells (computed) | 2.6 MB of preseeding before, about 1.2 MB now | 45 a second before |

## The stores

`BenchmarkParallelUploads` runs 320 uploads at once, each with 4,400 shared and 500 new chunks of 12 KiB. Its
roofline at 1 Gbit/s is 19 a second. Stores and hosts are in one process, so goroutines and heap are their total.

| Code | Uncapped | Peak goroutines | Peak live heap | At 1 Gbit/s |
| --- | --- | --- | --- | --- |
| Before, with four retains at a time | 13.8 a second | 143,668 | 2.8 GB | uploads time out |
| Recent verifications trusted, no sync for durable chunks | 7.0 a second | 57,930 | 32 GB | uploads time out |
| Also admission before a batch is sent | 38.0 a second | 25,097 | 0.4 GB | 16.2 a second |

Wrong guess: that hashing the shared chunks was the limit. It was a third of a store's CPU, but it also throttled
the uploads. Without it, all batches arrived at once, took over 2 s, and were hedged to the other stores, which
tripled the bytes. A refusal would have come after the bytes, so `Upload` is now a stream whose header admits the
batch. A hedge that waits in another store's queue sends nothing. Admission was not measured without the trust.

A trusted chunk still gets its tag renewed under the sweep's lock, and still has to be in the index and synced.
Only the read is skipped, for one minute.

## Hosts, gateways and the client

- **Compression cache.** 200 deploys on 8 hosts, 32 at a time: host CPU fell from 2.7 to 1.5 s for each, and the
  rate rose from 3.4 to 5.2 a second, with the stores' changes included. Extracting 2,050 files is now the largest
  part. A host that builds once gains nothing.
- **Shared packs.** 700 kB of a 1,180 kB Python working set are now the same chunks in every version. I expected the
  origin to shrink by as much, and it went from 626 to 614 MiB, most likely because the old packs had few alignments and
  recurred among 200 versions. The gain is for a host, which holds one variant. Latency was not measured.
- **One connection for each deploy.** A gateway's HTTP/2 window is 4 MB for a connection and 1 MB for a stream, so
  four waiting deploys can stop every other request of their client. Found by reading; not measured alone.
- **320 real deploys at once**, 640 in all, on 8 hosts with 1 Gbit/s links: all finished, at 4.3 a second. Peaks were
  323 goroutines and 389 MB on a store, and 654 and 609 MB on a gateway. Of 1,671 asynchronous invocations sent
  meanwhile, 1,670 were accepted at first try, at p99 25 ms. Six builds were cancelled and retried in the first 15 s,
  probably because the client compressed the interpreter 320 times at once and missed its pings.

Not tried: leaving the interpreter out of the bundle when the origin has it, which is the next limit, and
preseeding down the tree of cells.

## The first scrub

`fully_replicated` must wait for it, or an operator could stop a second store while the first holds corrupt chunks.
Its limit rose from 32 to 256 MB/s, with a pause at least as long as each read. That is 35 s for 9 GB by arithmetic,
on a disk that reads 512 MB/s. It was not timed.

## A lone cold start

The start makes two serial fetches: the roots, then the tree and the working sets. Small sets never use the
multi-level tree. This kernel has no `netem`, so round trips are counted from the code, and the times are from
`BenchmarkLoneColdStart` on plain loopback: 192 hosts in 3 cells, the median of 9 starts.

| Where the chunks are | Serial round trips | New connections | Before | After |
| --- | --- | --- | --- | --- |
| The cell's roots, as after preseeding | 2 | 0 | 6 ms | 7 ms |
| The top roots | 4 | 0 | 7 ms | 11 ms |
| Only in the origin | 6 | 0 | 15 ms | 15 ms |
| Evicted everywhere once | 6 | 0 | 20 ms | 9 ms |
| On a silent top root | timeouts | 35, now 2 | 581 ms | 81 ms |
| Evicted everywhere twice | 18, now 14, and handshakes | about 600 | 695 ms | 595 ms |

The first four rows did not change, and show the noise. `onsale` cuts the power of the busiest chunk server, and a
cold start touches nearly every stripe. A small version's share of quick second reads is one or two chunks, so the
others waited for 200 ms of silence and a search. That fits the p99 of 238 ms, but is not confirmed on real machines.
A chunk read over 30 s ago now gets its second read after 40 ms of silence. It is still one of the two budgeted reads.

The last row remains slow: each top root connects to its whole cell, unless it has searched in the last 30 to 60 s.
Skipping the search needs a budget in bytes for each version, which would spend the margin that promise 4 keeps for
faults, so I left it.

## Idle hosts with 6,000 versions

6,000 real Python versions (17 GiB distinct) were live on 4 hosts and one store, all on tmpfs. CPU is a 10 s sample.

| Host | Resident | Of it, the mapped binary and other files | CPU |
| --- | --- | --- | --- |
| Never ran anything | 44 MB | 35 MB | 0.15 to 0.29% |
| 2 minutes after 1,488 long-tail invocations, with idle sandboxes | 375 to 425 MB | 35 MB | 0.5% |
| 10 minutes after them, with a full 1 GiB cache | 85 to 86 MB | 35 MB | 0.15 to 0.32% |

The used hosts had also built about 1,500 versions each. They miss the goal of 50 MB, and that is not fixed. Their
live heap is 26 MB: about 15 MB of cache index and 6 MB of the cache's ghost list and queue. A smaller index and
a forced release of free heap might save 20 MB, which would still miss it. Neither was tried.
