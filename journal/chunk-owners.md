# Chunk owners, and the fleet's copy

## Problem

The [16 binary trees](striped-trees.md) were built for a working set that every host wants. With fills, about a third
of a cell wants 75 to 135 MB of each version, and a tree draws those bytes through hosts that do not run it. On two-core
hosts a megabyte costs about 5 ms of CPU to receive, 5 to send and 5 to cache, so relayed bytes come out of starts.
Only 16 hosts of 64 served faults, and a root's chunks competed with everything else in its cache.

## Owners against trees

Now every host of a cell owns some of 1,024 stripes, and the others read from it. **The trees are commit 06ea6fc**, the
parent of d37fdc7, which introduced owners. Both were measured before the exchange was batched.

Simulated with the production planner: 24 MB, 1 Gbit/s, 1 ms per hop, no processors
(`go test -run '^$' -bench Simulated -benchtime 1x ./internal/delivery/tree`). Time is a multiple of the lower bound, for
stored chunks of 5 KiB / 64 KiB. Relayed bytes are those received by hosts that do not want them, per byte wanted.

| Hosts, readers | Design | Time | Busiest upload | Relayed | Neighbors |
| --- | --- | --- | --- | --- | --- |
| 100, a third | trees | 1.05 / 1.08 | 0.88 | 0.73 | 30 |
| | **owners** | 1.03 / 1.16 | 0.38 | 0.04 | 72 |
| 100, all | trees | 1.12 / 1.26 | 1.06 | 0 | 30 |
| | **owners** | 1.33 / 2.36 | 1.07 | 0 | 72 |
| | owners, 256 stripes | 1.53 / 2.70 | 1.25 | 0 | 67 |
| 2,000, a third | trees | 1.08 / 1.22 | 1.00 | 0.75 | 36 |
| | **owners** | 1.05 / 1.33 | 0.42 | 0.03 | up to 128 |
| 2,000, all | trees | 1.16 / 1.33 | 1.06 | 0 | 36 |
| | **owners** | 1.56 / 3.47 | 1.10 | 0 | up to 128 |

Measured: 24 hosts in one process, 100 Mbit/s, 24 MB in chunks of 6.5 kB, on a shared 32-core EPYC VM at a load average of
about 55; three alternating runs of `-bench BroadcastReaders -benchtime 1x -hosts 24 -link-mbit 100` in `swarm`.

| Readers | Design | Time, x bound | Sent by all hosts | By the busiest | CPU, ms per MB and host |
| --- | --- | --- | --- | --- | --- |
| A third | trees | 1.01, 1.02, 1.02 | 12.9x | 0.78x | 13.3, 10.6, 11.0 |
| | **owners** | 1.04, 1.03, 1.02 | 7.8x | 0.42x | 8.0, 7.4, 8.0 |
| All | trees | 1.13, 1.22, 1.14 | 23.1x | 1.05x | 21.7, 19.2, 19.6 |
| | **owners** | 1.41, 1.60, 1.58 | 23.1x | 1.33x | 24.1, 20.6, 21.0 |

**Owners lose when every host wants one version and the link is the limit**, and miss the `broadcast` goal of 1.3x at
24 MB. I had expected a tie, since the stripes are even. But an owner sends each of its chunks 63 times, and the hash
gives it 73 of 4,700 chunks give or take 9, so the unluckiest owner sets the time. The fewer and larger the chunks, the
worse. Owners are the default because the scheduler keeps a version to part of a cell, and CPU is the limit there.
The trees kept `TestSimulatedBroadcastIsNearTheBound` under 1.5x with 64 KiB chunks on 2,000 hosts. Owners pass it only with 5 KiB
on up to 400, so `TestSimulatedBroadcastOfLargeChunksGetsNoSlower` keeps the old workload at the ratios above.
Assigning by a chunk's index in its version would remove the variance, but a chunk that versions share would have several owners.

- The load limit is an even share plus a sixteenth. For 2 to 96 hosts the busiest has under 1.16x an even share, and a join
  moves up to 6.3 even shares. A moved chunk is found through the origin's redirect, and is not read again.
- Fanouts of 2 and 4 between cells give 1.62 and 1.56 at 2,000 hosts: the cell dominates an owner's upload.
- Routes are computed on first use. All 1,024 take 1.4, 9 and 21 ms at 100, 2,000 and 20,000 hosts (one run each).

## Keeping the copy

`BenchmarkSmallCaches`: 12 hosts; a third of them in turn read each version, for 12 rounds. Origin reads, one run each:

| Versions' size, of all caches | 50% | 62% | 83% | 100% |
| --- | --- | --- | --- | --- |
| Trees, one S3-FIFO cache | 2.67x | 4.07x | 6.65x | 7.93x |
| Owners with their own log, a third reserved for other chunks | 1.00x | 1.66x | 5.43x | 7.89x |
| **The reserve shrinks to 1/16 when an evicted owned chunk returns** | 1.00x | 1.04x | 1.86x | 4.33x |

A fixed reserve of 1/16 would avoid the first evictions too, but the cache does not know which versions are deleted, and
their chunks would in time leave a default cache 64 MB for fills. My first runs showed 1.00x for both designs at 100%: the
48 MB write queue held everything while the writer lagged. The benchmark now waits for it.

My first version gave a filled chunk no credit, in a log where older chunks had earned one by being installed. One pass then
kept all the old chunks and evicted the fill's beginning. That log is now first in, first out, and rewrites nothing.

## Page cache

A fill's compressed chunks take new pages, and are read once, to install them. I timed the system calls alone: write
125 MB, read it back, and write 375 MB to a memfd. CPU in ms, four alternating runs, load average about 50:

| Variant | Write | Install |
| --- | --- | --- |
| **Buffered** | 71 to 72 | 247 to 322 |
| Start write-back at once, drop the pages after the read | 91 to 109 | 281 to 337 |
| Drop the pages after the write | 107 to 118 | 656 to 673 |

Neither gains, so neither is built. This machine was too busy to return free pages to its hypervisor, so a new page cost
0.6 ms per MB and not 5. On an idle small machine the second variant could save up to 0.6 s per version; that is not measured.
In one two-core host's profile of a cold fill, all of the node's new pages, heap included, took under 6% of the samples.
The gain of batched writes and reads is not measured alone either.
