# Opening a version that no host has

## Problem

`cold` broke the promise of 300 ms: p99 start was 328 (400) ms on 100 hosts, and 380 at 20 sandboxes a host. The late starts were those of the
first 300 ms. [Three guesses](surges-on-separate-machines.md#why-cold-starts-late) had been tested end to end, where runs of one variant differ by half, and had found nothing.

So this time a throwaway build logged each step of each host's opening, each chunk, each fault, and the machine's CPU time every 50 ms. It also took a CPU profile of
the first 100 ms. Fifty hosts give fifty samples of a step in one run of 3 s, which shows what the p99 of one run cannot.

All figures are from 50 two-core AMD EPYC virtual machines, with four-core stores and gateways, at half of the benchmark's rate. **Dense** is one host of
253 slots on each machine, and **sparse** two of 25 slots, in two cells. Each row is one run. A pair is p99 start / p99 overhead in ms. Short runs last 2 or 3 s, so their p99 is
about the p99.7 of a full one. Steps are medians in ms since the host began to open the version, for Go, Python and Node.js.

## The window

A working set of 1.3 MB in 60 chunks was half there after 47 to 97 ms, and complete after 108 to 199. It went through the bulk window, which starts at 128 kB and shrinks when
replies are late. On a host whose processors are 85% busy they always are. Six chunks were in flight, on a path of two or three hops.

| Dense, short | Ready to restore | Pair |
| --- | --- | --- |
| Before | 161, 138, 213 | 376 / 1,944 |
| **On the fault connections** | 87, 108, 134 | 256 / 1,306 |
| Bulk, with a window of at least 1 MB | 103, 105, 134 | 243 / 1,373 |
| No fill and no neighbours for 1.5 s | 162, 109, 171 | 261 / 1,283 |
| That, on the fault connections | 89, 100, 116 | 168 / 1,387 |
| That, with the large window | 161, 162, 174 | 260 / 1,476 |

The last row had a slow store. I chose the fault connections because a start waits for these chunks as a handler waits for a page, and because they are at most 4 MiB. The
risk is a store's link, which has no window there. `mixed` with 125 versions and every cache dropped, which opens them all at once, had no 503 and a longest decision of 28 ms.
Its pair was 896 / 4,802, on hosts that were 98% busy.

A host probes a server that has been quiet for 4 ms, and now waited for 35 owners at once. That made 22 of its first 93 messages probes. With a timeout of 1 ms for
each open fault there are 6 to 12.

## The processor

The node used a whole core in those 100 ms, and the network's tunnel most of the other.

| Share of the node's time | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| 20% | The chunk log's write buffer grew by doubling, into memory that the hypervisor had to provide | `pwritev` from the chunks themselves | Not in the profile |
| 15 to 24% | A collection: the heap was 12 MB, and an opening allocates half of that | 32 MB of ballast | Host CPU for each start 56 to 53 ms; with `GOGC=400`, 76 to 65 |

Packs beyond the first 64 were requested with the others. They now wait until the first restore can begin, and are installed by half of the processors, which here is one.
Node.js is ready to restore 40 ms earlier, but then takes 20 to 70 ms longer to its handler, so the gain is small.

## Work that nobody waits for

In a sparse surge, every host of a set opened the version at once, though most got their first start a second later. Each chunk that they read cost its owner as much.
Now a fifth of the hosts that lack a version open it at a time, after those that have a start.

| Sparse, short | Ready to restore | Pair |
| --- | --- | --- |
| With the fault connections only | 172, 135, 240 | 507 / 1,791 |
| With the buffer, probes and pacer | 150, 144, 137; 174, 133, 106 | 397 / 1,350; 333 / 1,459 |
| And turns | 90, 72, 109 | 374 / 1,770 |
| And the ballast | 84, 97, 89 | 270 / 1,328 |
| Turns, and no fill at all | 83, 73, 67 | 254 / 1,336 |

The neighbours of the working set save 25 to 45 of a first invocation's faults, but not a millisecond of the p99 overhead in a surge (1,345 with, 1,339 without). They are now a fill
like any other. A fill used to begin at 16 MB/s and slow down from there. It now begins at the rate that the processors have room for. A host without a sandbox had reported
no load at all, so idle hosts filled at full speed from owners that were busy with faults. Delaying all fills by 1.2 s gave an overhead of 1,049 against 1,345; the pacer, which needs no such constant, gave 1,099 to 1,844.

## Together

Full runs with a crash: dense 200 / 1,559 as the first run on new machines, and sparse 208 / 1,238 and 141 / 1,187. `burst --lead-in 4s` gave 34 / 83 before the pacer's change and 24 / 47 after it.
[performance.md](../docs/performance.md) has the runs on 100 machines.

## Wrong guesses

- **Lost packets.** In the first run on new machines, single chunks arrive 200 ms late, each between another pair of hosts. That is TCP's least retransmission timeout, so I set
  `TCP_RTO_MIN_US` to 20 ms. The receivers reported half to all of the retransmissions as duplicates, their number rose up to fourfold, and the runs gave 311 and 312 against 169. It was not kept.
  The first run on a set of machines was the slowest in all five sets, probably because none of their memory has been touched.
- **Write-back.** A run with six clusters on one disk had 503s in all at once, and the kernel's flush of stored chunks was the suspect. With six writers of 12 MB/s, a neighbour's
  `fdatasync` had a p99.9 of 26 to 29 ms, and 30 to 45 with `sync_file_range` after each batch. On an idle machine with 16 writers, no call took over 5 ms without it. With 32 writers, 400 MB/s in all, calls stalled
  for 3.3 to 3.7 s in all from the 32nd second on, and for 0, 7.4 and 12 s with it. So hosts that store ahead do saturate a disk that they share with stores, but earlier write-back is no remedy. No change was made.

## What limits the overhead

A first invocation makes 170 to 250 faults in series. About 65 in Python and Go, and 130 in Node.js, are the same on every host; the rest follow its key. No host can learn them from another,
because all run their first at once. A fault takes 4 to 7 ms: 1.4 hops in one cell and up to 3 in several, of 2 ms each on an idle machine. 200 faults after a start of 150 ms are therefore 0.95 to 1.5 s.
On a network with a round trip of 0.2 ms, the same faults would take about a quarter of that (**extrapolated** from 0.5 ms of CPU time for each hop). A warm-up event removes the common ones.

## Every run on 100 hosts

`bbd118e` and the release alternated on one fleet with equal seeds, the new commit first.

| Profile | `bbd118e` | `2f3ee6b` |
| --- | --- | --- |
| `cold` | 254 / 1,841, 152 / 1,716, 160 / 1,296 | 266 / 2,257, 212 / 2,268, 306 / 2,664 |
| Its median overhead | 119, 54, 51 | 50, 60, 75 |
| Its remote faults for each start, and ms for each | 15 of 8.4, 8.5 of 8.4, 9.1 of 8.6 | 6.6 of 17, 6.5 of 18, 7.7 of 20 |
| Its 503s | 1, 83, 18 | 13, 57, 918 |
| `burst --lead-in 4s` | 25 / 58, 33 / 65, 35 / 69 | 29 / 64, 34 / 81, 46 / 105 |
| Its 503s | 0, 13, 46 | 0, 22, 31 |

The price of fills that wait is more faults, and in the first run a higher median. The overhead is worse than in one cell of 50 hosts, since half of the hosts are one more hop from the origin; it is no better than
at `5c6477c` on another fleet (1,511 to 1,922). In each of these runs Node.js had the highest p99 overhead.
