# The cost of a page fault

## Problem

An invocation of the benchmark functions makes about 10 serial faults on key-dependent pages. On 104 hosts
across 21 virtual machines each took 6.4 ms or less at the median, and the hosts used 20 ms of CPU per start.
Faults, not restores, set both the overhead and the CPU per start.

The bound for one fault is one round trip, 1.6 kB on the link, and about 10 µs of hashing, decompression and
copying. Everything above that is the rest of the chunk, system calls and thread wake-ups.

"Real machines" below are 128 hosts on 22 8-core virtual machines, one run each. "Side by side" means small
clusters that ran the same `cold` load at the same moment on one shared, overloaded 32-core EPYC virtual
machine. That makes their CPU figures comparable and their latencies meaningless.

## Chunk size

| `burst`, real machines | start p50 / p99 | overhead p50 / p99 | host CPU per start | bytes per start |
| --- | --- | --- | --- | --- |
| 64 KiB | 16.8 / 83 ms | 118 / 378 ms | 25.7 ms | 297 kB |
| **16 KiB** | 14.9 / 56 ms | 98 / 282 ms | 22.7 ms | 125 kB |
| 8 KiB | 14.2 / 73 ms | 99 / 350 ms | 23.6 ms | 100 kB |

Eight local hosts had suggested the opposite: 16 KiB cut peer bytes from 380 to 125 MB but gained no CPU
(22.9 against 23.5 ms) and raised p99 overhead from 107 to 196 ms, because the fill needs four times the
requests and was spread over only 1,600 starts. Stored size grows by 1.6%. `--chunk-size` keeps the others.

Serving single pages out of large chunks, with Merkle paths, would combine small faults with cheap fills.
It was not built.

## Readahead

Installing the whole chunk on every fault was rejected by arithmetic: about one fault in ten has a neighbour.
Kernel readahead is off, because it centres on the fault and so spans two chunks. With a source in memory
and 64 KiB chunks (`BenchmarkColdPages`), a sequential read cost 131 µs per page without our readahead and
5.8 µs with it; a scattered fault cost 199 µs.

## Wake-ups

`perf` showed what Go's own profiler did not: the runtime's monitor thread was 16% of a host's samples and
the scheduler another 16%.

| Change, side by side | Host CPU per start | Gain |
| --- | --- | --- |
| Read FUSE through the poller instead of go-fuse's blocking threads | 23.8 to 20.9 ms | 12% |
| 300 µs of timer slack for the monitor thread, with blocking reads | 23.8 to 21.9 ms | 8% |
| The same with the poller and many processors | 20.9 to 20.4 ms | 3% |
| `GOMAXPROCS` from 8 to 2 | 17.9 to 16.7 ms | 6% |
| `GOMAXPROCS` from 8 to 1 | 17.9 to 14.0 ms | 22% |
| Timer slack with one processor | 14.0 to 12.4 ms | 12% |
| `GOGC=400` | 23.8 to 21.0 ms | 12%, but the largest host grew from 177 to 590 MB; rejected |

Each row is one run. A fixed single processor would cap a host at one core, so `internal/host/parallelism`
follows the load instead, with 200 µs of slack.

The microbenchmark misled here. For back-to-back faults the poller is slower (42-44 µs per page with
blocking reads, 62-83 µs with the poller), because a thread that never waits long is never handed off.
Real faults are milliseconds apart.

## Background fill

The first trigger was four quick starts on the host itself. A cell has only 16 roots, and before the burst
the version ran on 22 of 104 hosts, so most roots began to fill at the peak. The trigger is now the misses
that a root sees. A fixed 128 misses then filled long-tail versions whole (0.8x of a 300 MB version for a few
starts), so it became 4% of the version's chunks.

| 6 hosts, 1,200 starts, side by side, three runs | Host CPU per start | Bytes per start | Origin reads | Mean fault |
| --- | --- | --- | --- | --- |
| Fill, from 128 misses | 18.1, 17.9, 14.3 ms | 340 kB | 0.97x | 2.43, 1.94, 0.85 ms |
| `--no-background-fill` | 15.3, 13.1, 11.5 ms | 136 kB | 0.21x | 2.98, 1.79, 0.95 ms |

At this size, on loopback, the fill costs more than it saves. It stays on because on a real network a miss
adds two hops and a store's disk to a serial fault, and a burst of 20,000 touches most chunks anyway. That
comparison has not been run on real machines.
