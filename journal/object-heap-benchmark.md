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
