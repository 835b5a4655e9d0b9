# Moving chunks between nodes

## Problem

A fill is about 25,000 chunks of 5 kB from up to 63 owners. Each chunk was a gRPC message with its own timer, on one
stream that faults shared. Bulk was limited by 3 MB of credit and by 95% of `--link-mbit`, so a slower link, or one
without that flag, built a long queue. On 100 two-core hosts a remote fault during the fills took 63 ms, against a
TCP probe of 2.5 ms.

Local figures are from a shared 32-core AMD EPYC at a load average of 15 to 60, with all nodes in one process. They
are single runs unless a range is given, and old and new ran side by side. "Old" is commit 9182ab0.

## Frames instead of gRPC

`BenchmarkExchange` in `transport`, a small request with a 5 kB reply, three runs:

| Carrier | Round trip, µs |
| --- | --- |
| gRPC stream | 79 to 153 |
| Frames, read by a goroutine that passes the reply on | 67 to 98 |
| Frames, read by the caller | 38 to 49 |

The second is in use: the faulting goroutine writes its request, and the owner's reading goroutine loads and writes the
reply. The third would save about 30 µs of a network round trip of 2 ms, and a caller that is blocked in a read cannot
take the answer to a hedge from another connection.

Frames share the node's port, selected by ALPN. A released node negotiates `h2`, and is then read over gRPC. Its own
streams keep their credit, promotion and rate pacing in `exchange/grpc.go`. Two idle framed connections take 100 kB and
5 goroutines for both ends together; the one gRPC stream took 110 kB and 10.

Promotion became a second request on the fault connection. At a store it is marked as a hedge, so that it costs no read.

| Benchmark in `swarm` | Old | New |
| --- | --- | --- |
| `Fill` from the stores, CPU ms per MB for both sides | 18.8 | 13.4 |
| `Fill` from 15 owners | 18.4 | 11.5 |
| `Fill` through owners | 14.9 | 10.7 |
| `SerialFault`, median µs (plain TCP: 92) | 679 | 342 |
| `SerialFault`, CPU µs for both sides (plain TCP: 240) | 1,004 | 563 |

Batching alone gave 15.3, 16.5 and 12.2 ms per MB. The goals were a fifth of a fault's CPU and the floor of TLS plus
SHA-256, and both are missed. Two hashes, AES, the sockets and the disk write are about 6.5 ms per MB. The rest is cache
misses in per-chunk maps, copies and allocation: a received chunk is still a new allocation, because the cache's write
queue and the relays keep it.

## A window that follows delay

Every frame carries its send time and echoes the peer's, and arrival times come from the kernel (`SO_TIMESTAMPNS`).
The round trip therefore excludes the time that either process was not running, which is what keeps busy processors from
shrinking the window.

One window for each connection cannot work: 63 senders with one message each are already 30 ms of a 1 Gbit/s link. Each
node has one window over all its sources and one over all its readers. The sender's needs few acknowledgements, because
its link is first in, first out, and an echo from any reader covers all earlier messages. A relay's requests wait only for
those of lower levels, or two hosts could block each other's windows.

`BenchmarkLinkQueue` on a 100 Mbit/s link whose rate the exchange does not know, with 16 hosts:

| Control call across the link, median and p99 in ms | Old | New | Mbit/s, new |
| --- | --- | --- | --- |
| Many senders, one reader | 34, 43 | 5.0, 16 | 99 |
| Many readers of each store | 34, 71 | 5.0, 15 | 97 |

With 24 virtual machines capped at 200 Mbit/s under `--link-mbit 1000`, a fault's network round trip during the fills was
7 to 10 ms, against 3 to 7 ms without the cap. The old code was not run there.

What went wrong on the way:

- A run of 100-byte chunks made the reader expect more of them and request megabytes at once (p99 67 ms). The estimate
  now has a floor.
- A lightly loaded owner cut each batch into quarters of a small window and asked for an acknowledgement of each. It now
  uses the free window, and asks only above half of it.
- The least delay of a round cannot see bursts, so the mean counts too. Then 5 ms of simulated jitter sometimes cut the
  throughput to a tenth. A laxer rule for small windows let the queue of a slow link reach 13 ms. Requiring eight samples
  before a reduction passed both tests.

## Faults during a fill

With the link's queue short, faults were as slow as before when the processors were busy. The Go runtime polls the network
only on an idle processor, or every 10 ms, and a window of arrived messages keeps all of them busy. Fill requests now go last
in both windows and in the server's queue, and their messages use at most half of the processors.

| `BenchmarkReadsDuringFill`, 2 processors, no link cap | Fault, median ms | 1 MB working set, ms | Fill, MB/s |
| --- | --- | --- | --- |
| Old | 17.7 | 110 | 134 |
| Frames and windows | 18.7 | 68 | 209 |
| Fills go last | 1.2 | 14 | 133 |

`burst bench cold --starts 4800` on 24 two-core hosts, each its own virtual machine, with a TCP probe of 2.4 to 3.3 ms.
Other parts of the system changed between the first four rows.

| Variant | Remote fault, mean ms | Start p99, ms | Overhead p99, ms |
| --- | --- | --- | --- |
| Fills go last | 30.6, 22.3 | 633, 266 | 4,472, 3,192 |
| Four processors while a host fills | 20.0 | 193 | 1,563 |
| Shorter holds of the fetcher's mutex | 16.8, 19.0 | 187, 191 | 1,511, 1,650 |
| The mutex in 64 shards | 16.5 | 202 | 1,861 |
| Fills use 640 kB of the window while the host faults (chosen) | 10.9, 16.2 | 155, 216 | 1,263, 2,007 |
| Rejected: every window at most 256 kB | 15.1 | 252 | 2,226 |
| Rejected: every window at most 768 kB, which also limits hosts that do not fault | 13.0 | 175 | 1,547 |
| Rejected: `GOGC=400` | 17.5 | 193 | 1,546 |
| Rejected: a scheduler slice of 0.2 ms for the host's threads | 16.8 | 195 | 1,935 |

The gain of the last two changes is within the variation between runs. Shards did cut a fault's wait to send its request from
1 to 4 ms to under 1. The expectation that a slower fill would help was wrong: at 256 kB each fault was a quarter faster, and
there were two thirds more of them.

The goal of 8 ms is missed. Of 16 ms, the network takes 6.5 (its tunnel runs on the same two cores), the owner's and the reader's
processes each take about 3 to get to a message that has arrived, and 2.5 are the 45% of faults that the owner passes to the origin.
Not tried: having the owners fetch their whole share when a fill begins, which would remove most of that last part and enlarge the
stores' messages, now 20 to 35 kB on average.
