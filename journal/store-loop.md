# One loop for each store, on batched streams

## Problem

An invocation cost 21 messages and 94 goroutine hand-offs in the stores, of which the ledger's own work was a small part. Three
8-core stores completed 9,850 a second with 36% 503s, and collapsed at 15,000.

## Design

A stream appends protobuf encodings to one frame, because concatenation is merging: senders encode on their own goroutines, the bound
is in bytes, and no type needs batching code. One loop runs all coordinators and has its own heap of timers. The coordinator's
interface did not change, so its simulation covers the same logic.

A host used to route each result and repeat it on a timer, with a hedge through two schedulers. It now sends an outcome to the stream
that last claimed the shard, and again whenever the claim changes. That needs no timer, because a new leader repeats every release
anyway. The repeat omits the event, so adoption reads nothing. Answers and acknowledgements wait up to 50 ms for another frame, which
leaves two messages for a short run. The relay became a TCP tunnel that the store dials beside a silent link.

## Measurements

Unless stated: 8-core AMD EPYC virtual machines with a round trip of 2 to 3 ms; 3 stores, 2 gateways with schedulers, 3 generators
and 10 hosts; `burst bench sustained --reuse --state-mb 4 --functions payment,seat-hold` at 10,000 a second for 12 to 15 s. Each row
is one run, and runs of one commit differ by 2 to 3 ms. The machines' tunnel takes about as much CPU as the processes, and is not counted.

| Variant | First try | Decision p50 / p99, ms | Stores' CPU for each, ms |
| --- | --- | --- | --- |
| The loop and streams, with a round trip to the scheduler | 99.3% | 19 / 31 | 0.65 |
| The same, a round at most every 0.5 ms; every 2 ms | 92.1%; 85.3% | 21 / 38; 25 / 45 | 0.67; 0.63 |
| The same, streams flushed every 2 ms and rounds every 1 ms; 4 ms and 2 ms | 93.5%; 69.8% | 22 / 41; 30 / 45 | 0.62; 0.63 |
| Credits, with 2 ms and 1 ms | 99.99% | 13 / 23 | 0.59 |
| The same, `GOMAXPROCS` 2 in the stores | 99.88% | 13 / 26 | 0.48 |
| The same, one Raft round for each commit time instead of two | 100% | 12 / 20 | 0.53 |
| **Credits, streams every 1 ms, no pacing of the loop** | 100.0% | 10 / 18 | 0.60 |

My wrong guess was that pacing would remove most of the CPU time, because a batch had 1.06 calls without it. It removed almost
none. The stores use 4.7 cores at 5,000 a second, 5.9 at 10,000 and 8.1 at 25,000: about 4 cores for running rounds at all, and 0.17 ms for each
invocation. So the goal of 0.3 ms at 10,000 is missed, and is reached only near 25,000 (0.31 to 0.33 ms). The profile there is flat: applying commands
on three replicas 28%, system calls 18%, the Go scheduler 14%. Protobuf is 17% across these, so generated codecs might save 8%; they were
not built. Fewer processors save 18%, and were left out because they lengthen the tail.

`BenchmarkInvocation` has three stores, the host and the client in one process (8 cores of an idle EPYC, three alternating runs). Its
CPU time for an invocation fell from 616 to 668 µs to 269 to 313, and for a refusal from 136 to 155 µs to 44 to 47. A refusal is thus a
sixth of an acceptance with the client included, not a tenth.

## Releases and results: direct, or through the scheduler

The prototype is commit fd12ecd, with `BURST_RUNS_THROUGH_SCHEDULER=1`. It batches between store and scheduler, and keeps a
connection for each store between scheduler and host. 100 hosts on the ten machines, one run each:

| | Start p50 | Overhead p50 | CPU for each: stores, schedulers |
| --- | --- | --- | --- |
| **Direct** | 12 ms | 23 ms | 0.65, 0.07 ms |
| Through the scheduler | 17 ms | 30 ms | 0.62, 0.12 ms |

With 10 hosts and before credits it was 26 against 35 ms, and 0.74 ms for both. The unbatched messages only move to the scheduler, since a host
gets too few to batch from anyone, and each direction gains a hop. Both 100-host runs had start p99s of 0.6 to 2.4 s from their first seconds,
so only the medians are compared.

## Mistakes

- The first submit of a generated ID skipped the lookup and the quorum. The simulation found at once that a deposed leader then
  denies a newly deployed function. A review found that a delayed submit can meet its own finished ID, which the simulation missed
  because such IDs had one request. Only the quorum of a 429 is skipped now.
- A store could request the body of a result that the previous leader had just acknowledged. The host ignored that, and the bytes stayed reserved.
- Under overload, lookups of retried IDs were a third of the loop's time. Saved results are final, so the stream's goroutine now answers them.
