# A benchmark that real functions resemble

## Problem

The published figures came from functions that read 16 pages of one flat array, deployed with a warm-up event. Functions
that keep dictionaries, maps and objects make 60 to 130 serial faults in one invocation, and had a p99 overhead of
seconds. The benchmark could not show that, so it could not show a fix either.

## The functions

Nine shapes in three languages would have needed nine oracles. Instead every shape stores the same numbered records,
whose fields are digests of the seed and the index, and answers with the CRC of the records that a key selects. A shape
differs only in the objects that it follows pointers through, and in one line of Go that names the selected indexes.
`orders`, `prices` and `statements` were run only with 2 MiB of state, to check their answers, until the final runs.

A Go handler that triggers a full collection was left out. With 300 MB live, each of 20,000 invocations would need about
a second of CPU, which no fleet of this size has. `receipts` allocates enough for V8's young generation instead.

## Counting faults for one invocation

| Option | Verdict |
| --- | --- |
| The host attributes FUSE requests to sandboxes | Misses a copy that waits on another copy's request, and the released commit could not report it. |
| The host counts the version's faults during the run | With an 11 s hold, every run would include its neighbours' faults. |
| **The handler reads its own `ru_majflt`** | Chosen. A copy's counters start at zero, and it works on every commit. It counts local faults too. |

Wrong guess: that this count would explain the stalls. In `cold`, invocations with 5 major faults took 2 s, because the
kernel counts a major fault only for the process that starts the read, and the others wait on the page's lock. Hence
the report also has the handler's own elapsed time, "work". "Without a major fault" is exact only when the hosts'
count of remote faults is near zero too, so the report prints both.

The TCP probe is a handshake, which the host's kernel answers. A request to `/healthz` would have included the delays
in the node that the probe is meant to be compared with.

## The slow figures, reproduced

Commit 5f5ce0b on 100 two-core virtual machines with one host each, 3 stores and 2 gateways. One run each.

| | Start p50 / p99 | Overhead p50 / p99 | Remote faults for each start | One of them | TCP probe | Host CPU for each start |
| --- | --- | --- | --- | --- | --- | --- |
| `burst` | 18 / 579 ms | 381 / 2,525 ms | 26 | 11.8 ms | 2.3 ms | 25 ms |
| `cold` | 188 / 3,358 ms | 2,800 / 11,998 ms | 65 | 25.8 ms | 2.2 ms | 63 ms |

Each function ran on 65 to 98 of the hosts.

## What these machines cost

Measured with plain Python on four idle two-core machines of the fleet, before any design work. It changed the design:
the first plan was to fill every host with every hot version at link speed.

| Item | CPU |
| --- | --- |
| Touching memory that has been free for 15 s | 4 to 5.5 ms for each MB, with huge pages too |
| Touching memory that was just freed | 0.4 to 0.7 ms for each MB |
| Receiving; sending, at 166 to 205 MB/s | 4.7 to 6.1; 4.2 to 4.7 ms for each MB |
| A request with a 6 kB reply, 1.4 to 2.1 ms | 0.3 to 0.5 ms at the reader, 0.4 to 0.6 ms at the server |
| A buffered write to disk | 4 to 5.4 ms for each MB |

The hypervisor takes free pages back, so every new page of the page cache or of a sandbox is a fault in the hypervisor.
Making one version resident (110 MB stored, 400 MB of pages) therefore takes at least 4 s of CPU: 0.6 to receive, 0.5 to send,
0.5 for the disk cache, 0.5 to verify and decompress, and 2 for the page cache. A two-core host can afford one large
version ahead of a burst, and cannot afford to relay the others. The link, at 0.9 s, is not the limit.

## The redesign on 100 machines, step by step

One run each, on different sets of machines, so differences under about 30% mean nothing. Cells are p99 start / p99 overhead in ms.

| Commit | What it added | `burst` | `burst`, 4 s lead-in | `cold` | `mixed` |
| --- | --- | --- | --- | --- | --- |
| 5f5ce0b | | 579 / 2,525 | | 3,358 / 11,998 | |
| 354080b | Replica sets, fills, owners, a quiet Go collector | 58 / 143 | | 3,678 / 8,749; 21% 503s | 1,822 / 3,081; 65% 503s with 3 stores |
| f8376b7 | Batches and a fault connection; sandboxes at nice 0; a packed Node.js heap | | 47 / 116 | 4,425 / 8,589; 0.2% 503s | 736 / 2,149 with 6 stores |
| cca5165 | Faults and working sets ahead of fills; Go's pages up to the handler; small versions filled at deploy | 34 / 63 | 45 / 97 | 294 / 2,789 | 49 and 63 / 81 and 99 |
| cca5165 with `--no-delivery-ahead` | Everything but the fills and the partition | 426 / 3,050 | | 445 / 2,408 | |

The last two rows isolate residency: it is worth 12x at the start and 48x in overhead in `burst`, and everything else together
about 1.5x. In `cold` it shortens the median overhead from 346 to 81 ms and does nothing for the p99. The other changes were not
separated on these machines; their own journal entries have local figures.

- **Fills first made `cold` worse than no fills.** Each host's first invocation made over 100 serial faults at 49 ms, and all later
  ones waited on the same pages. The sign was a latency that fell by one second for each second of the run.
- **55 ms of overhead was the benchmark's own sleep.** At a positive nice value, `epoll_wait` may end 0.5% late. The sign was that
  Python, which sleeps otherwise, had less than half the overhead of a Go function that did less work.
- **The release varies most.** Its `cold` p99 start was 3,358 ms on one set of machines and 681 to 728 ms on two others, and its
  `burst` 597 and 2,059 ms with one seed. The slow runs moved twice the bytes and made twice the faults.
- **The share without a major fault fell** from 99.8% at 354080b to between 87 and 99% at cca5165. The cause is not established. Candidates are the
  interpreter's pages, which a fill now leaves out of the page cache, and the machines' own reclaim of cold pages.

Not tried, for `cold`: pacing fills by spare CPU, owners that fetch their whole share as soon as a fill begins, and a larger CPU
weight for sandboxes. With autogroups, all of a host's sandboxes together have a third of the node's weight.
