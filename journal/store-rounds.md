# Making a commit cheap

## Problem

Three stores spent 1.2 ms of CPU time on an invocation at 10,000 a second, of which the ledger's own work was 0.18 ms. The goal was 0.3 ms.
Idle stores woke 4,500 times a second. The rest is per round and not per command: a frame to each follower, one back, three syncs, and the
wake-ups between them. With nothing to space them, rounds are as frequent as the processors allow.

## Changes

- **Rounds.** All groups of a store propose together, once the previous round has committed or has taken the usual time.
- **One framed stream** for each pair of stores, in both directions, in place of two gRPC streams.
- **Shared heartbeats.** The store's heartbeat lists the groups that it leads. Raft is not ticked while every follower is current.
- **Write-back cache.** The log already makes a command durable, so applied writes wait up to 0.5 s in memory. An event and a record that are
  deleted by then never reach Pebble.
- **Key filter.** A Bloom filter for each bucket answers the lookups of new IDs, and those that the checksum needs before each write.
- Reports that nobody waits for, such as a follower's finished write, do not wake the event loop.

## Measurements

`BenchmarkCommit` and `BenchmarkIdle`: three stores and the generator in one process, 12 shards, TLS on loopback, one shared disk, on an otherwise idle
32-core AMD EPYC virtual machine. Commands make the ledger's reads and writes without its encoding; an invocation is two. Three alternating runs each.

| Commands a second | CPU for each before, µs | After | p50 / p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 500 | 1,486-1,697 | 1,195-1,284 | 0.81-0.91 / 1.8-2.1 | 0.71-0.76 / 1.3-1.4 |
| 20,000 | 495-509 | 165-168 | 2.0-2.2 / 6.5-7.3 | 2.0-2.1 / 5.2-5.7 |
| 50,000, for 40 s | 325-358 | 101-104 | 2.2-3.2 / 9.5-14.3 | 1.8-1.9 / 6.5-7.0 |
| Idle, ms each second | 99-135 | 61-79 | | |

The slowest commit of the 40 s runs took 24 ms, so writes did not stall. Longer runs were not made.

| One change undone | Result | With it |
| --- | --- | --- |
| Rounds, at 20,000 | 310-316 µs; p50 1.5 ms | 165-168 µs; p50 2.0-2.1 ms |
| Write-back, at 20,000: a save after every apply | 202-205 µs | 165-168 µs |
| Key filter, at 20,000 | 203-209 µs | 165-168 µs |
| Raft not ticked, idle | 123-125 ms | 61-79 ms |
| Level 0 compacted at 16 sublevels instead of 4, at 50,000 for 60 s; one run each on a busy machine | 96 s in compaction, 18.9 GB written | 35 s, 11.4 GB |

The stream was not measured alone.

## Wrong guesses

- Rounds were first spaced by half the commit time, for latency. On three 8-core machines with a round trip of 2.2 ms, a whole commit time gave the same
  7.1 ms and a tenth less CPU: with more rounds, each sync waits behind the previous one.
- Saving the commit index only with a new term looked free. It could leave a promoted replica believing that it was a learner; see
  [store-evidence.md](store-evidence.md).
- The first filter kept a key's five bits in one word. Its false positives cost 5% of the CPU time, because each reads blocks from several levels.
- `TestLeaderWithoutQuorumConfirmsNothing` hung under the race detector at high load, which looked like a lost wake-up. It wrote 60 MB to a disk in memory,
  which took 5.8 s even on an idle core. Its large commands now stay in the queue.

## Not solved

The goal is missed at 10,000 a second: whole stores took 0.53 ms for each invocation on separate machines, and 0.32 ms at 25,000 before the last changes. Most of the
remainder is system calls and wake-ups, which do not grow with the rate. Pebble syncs one write at a time, so an append waits for the running sync too.
An idle store still uses about 2% of a core, for 50 heartbeats a second to each peer.

## One follower for each round

A commit needs one follower, so the other now gets a tick's entries in one append. A commit that takes twice the usual time and 1 ms more sends them at once, and swaps the roles for all of the store's groups.
That happened for 0.4 to 3% of the calls. The price is that a commit waits for one chosen follower, not for the faster of two, and that the successor of a failed leader can be 20 ms behind.

Four cores of an overloaded 32-core AMD EPYC virtual machine for the whole cluster, 500 calls a second, three alternating runs. Times vary by 15% between runs, and the counts do not.

| Each row adds to the one named | Stores' CPU for each call, ms | Syncs | Context switches | Call p50, ms |
| --- | --- | --- | --- | --- |
| A: before | 3.15 to 3.64 | 4.5 to 4.9 | 76 to 79 | 6.3 to 8.8 |
| **B: A with a deferred follower** | 2.69 to 2.80 | 3.5 to 3.7 | 63 to 66 | 5.5 to 6.7 |
| **C: B with 4 ms of timer slack for the runtime's monitor thread** (1 ms is built) | 2.21 to 2.70 | 3.6 to 3.8 | 44 to 50 | 4.4 to 6.9 |
| D: B with `runtime.entersyscallblock` around `fdatasync` | 2.58 to 2.89 | 3.4 to 3.8 | 67 to 71 | 5.4 to 6.1 |
| E: C and D with `GOMAXPROCS` 1 | 1.69 to 2.10 | 3.7 to 3.9 | 26 to 27 | 4.2 to 5.9 |

E is the cheapest, and is not built: with one processor, a compaction, a hash or a disk read stops every commit, and it saves CPU only at rates at which there is plenty. Without D, one processor made commits take 2.7 instead of 1.8 ms.

Against 315b97f, with everything that is built: 2.71 to 3.07 ms against 3.25 to 3.43 at 500 a second, and 1.17 to 1.30 against 1.50 to 1.91 with 64 clients, who got 1,362 to 1,480 calls a second against 1,042 to 1,376.
An idle call took 4.9 to 5.7 ms against 4.2 to 6.4. The goals of half the CPU and of 2.5 ms are missed. The profile is flat: `fdatasync` 16%, socket writes 10%, applying 9%.
A credit for sequential callers is not built: a spare credit needs an idle sandbox, and three stores would compete for the caller's only one.

## A least interval, and hand-offs

**Roofline.** A call is two commits. One commit with a round of its own needs two syncs of 137 µs of CPU time, one frame each way at 75 µs, and about 100 µs to apply it three times: 0.9 ms for a call, and 0.2 ms if rounds cost nothing.
At 500 calls a second the stores took 2.7 to 3.4 ms, with 50 context switches. The profile there: switching and waking 28%, `fdatasync` 15%, applying 9%, socket writes 8%, decoding 5%, the monitor thread 4%. Idle heartbeats are a seventh of it.
At 2,500 a second a call still had 1.4 syncs, because a commit takes under a millisecond and a round had little more than two commands.

Sixteen cores of an otherwise idle 32-core AMD EPYC virtual machine, three stores, a gateway, a scheduler and two hosts, an empty Python handler. Three alternating runs of 2 s each. Times vary by 20% between runs, and the counts by 5%.

| Variant | 2,500 a second: stores' CPU for each call, µs | Syncs | p50; p99, ms | 8 clients: calls a second | 500 a second: CPU, µs | Switches |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,247 to 1,474 | 1.42 to 1.49 | 6.8 to 7.6; 10.3 to 14.8 | 1,202 to 1,476 | 2,719 to 3,395 | 50 to 52 |
| F: no hand-offs to the event loop or the stream's writer | 1,223 to 1,299 | 1.34 to 1.46 | 6.9 to 7.6; 10.6 to 11.7 | 1,320 to 1,497 | 2,767 to 3,041 | 46 to 47 |
| G: rounds 2 ms apart from 750 commands a second | 1,067 to 1,123 | 0.94 to 0.95 | 8.4 to 8.6; 12.2 to 12.7 | 1,226 to 1,230 | unchanged by design: 2,827 to 3,255 | 50 to 51 |
| **H: G, and a round joins a follower's sync after 1 ms** | 941 to 1,143 | 0.89 to 0.90 | 7.4 to 8.6; 12.3 to 13.2 | 1,164 to 1,298 | 2,729 to 3,376 | 51 to 53 |
| F and H | 956 to 1,077 | 0.85 to 0.87 | 7.5 to 8.3; 11.2 to 12.3 | 1,260 to 1,324 | 2,356 to 2,934 | 46 to 48 |

H is built. It saves a fifth of the CPU time, and costs a busy store's calls about a millisecond, and a few clients in a closed loop a tenth of their rate. Its first version left the timer unset when the interval grew, and the round then waited for the next event.

**Wrong guess.** F let the goroutine that reads a frame, or finishes a write, run the event loop itself and write to the socket without blocking. That removes 9 of a commit's 18 hand-offs, and I expected it to remove as many wake-ups. It removed 8% of the switches, and no time that these runs can show:
the runtime wakes one idle thread for a whole chain of hand-offs, so a chain is cheaper only once it has none, and every chain kept one, to Pebble's log writer, the applier or the ledger's loop. F is not built, since it makes every reader a possible event loop.

One processor, tried again on three busy cores, saved 24% at 400 a second, and is still not built: a sale opens on an idle store. At 500 a second the goal of half of 315b97f's CPU time is missed, as is the idle call of 2.5 ms, which takes 2.7 to 4.6.
What is left to try is a log of the store's own, written with one `O_DSYNC` call by the goroutine that has the entries, in place of Pebble's write, sync, thread and memtable, which are a quarter of the time.

## The goals, at a5494aab

An idle 32-core AMD EPYC virtual machine with one disk, `burst cluster up --gateways 1 --schedulers 1 --hosts 2`, a Python handler, and a generator without retries that is not in this repository. Three alternating runs.

| | 315b97f | a5494aab | Goal |
| --- | --- | --- | --- |
| One sequential client, p50, ms | 3.0, 3.5, 3.8 | 3.3, 4.1, 4.5 | 2.5: missed, and slower than before in each pair |
| Stores' CPU for each call at 500 a second, ms | 3.7, 3.7, 4.2 | 2.6, 3.0, 2.9 | Half: missed, 0.69 to 0.80 |
| At 2,500 a second | 1.71, 1.62, 1.70 | 1.01, 1.09, 1.01 | Half: missed, 0.59 to 0.67 |
| For each 1 MB event at 50 a second | 68, 34, 35 | 23, 23, 26 | 12: missed |

First tries that were not accepted, at 500 calls a second. The goal of 0.1% is met in every run.

| During | Requests | 315b97f | a5494aab |
| --- | --- | --- | --- |
| A deploy with 300 MiB of random bytes, which took 5 to 8 s of 12 | 6,000 | 0, 0, 0 | 0, 0, 0 |
| A backup after 4 s of 240 kB results; the window ended about 1 s before the paced one did | 3,000 | 48, 47, 67 | 0, 0, 0 |
| An emptied store's catch-up | 4,000 | 0, 1, 0 | 0, 0, 0 |
| Fifty 1 MB events a second of another function | 3,000 | 0, 0, 0 | 0, 0, 0 |
| One store stopped for 5 ms in every 10 | 3,000 | 0, 0, 0 | 0, 0, 0 |
| 5% loss on the ports that one store had open | 4,000 | 25, 41, 275 | 3, 1, 0 |

**Restate** 1.8.1, with three nodes, replication 2, fsync and idempotency keys, and the same empty handler on Node.js 22 over HTTP/1.1. Both had the same four cores of a busy machine, in three alternating runs of 5 s.
The CPU time excludes the handlers. The goal of a third is missed.

| | Restate | burst: gateway, stores, scheduler and hosts |
| --- | --- | --- |
| 500 a second: CPU for each call, ms | 5.2, 4.9, 5.4 | 3.0 to 3.3 without the hosts, whose count failed in two runs and was 0.8 in the third |
| The same: p50, ms | 193, 573, 215, at the limit of the cores | 5.3, 32, 4.9 |
| 64 clients: CPU for each call, ms | 4.3, 5.6, 4.0 | 1.6, 2.0, 2.0 |
| The same: calls a second | 665, 447, 702 | 1,815, 1,062, 1,512; the second run also had 18% of 503s, of a cause that I did not find |

Restate asks GitHub for its latest release at each start, whatever `disable-telemetry` says. It ran in a network namespace with only a loopback interface, and with that name mapped to it.

### What stands in the way

Wake-ups do, at 50 for each call and about 55 µs each on this machine.

| Measurement, on four busy cores | Result |
| --- | --- |
| `BenchmarkInvocation` with 1,024 callers: full batches, disks in memory, the host and the client included | 160 µs for a call, of which 15 are the ledger's loop and a quarter the test's file system |
| `BenchmarkCommit` at 50,000 commands a second for 40 s, on the real disk | 51 µs for a command; p50 3.5 ms, p99 18 ms |
| An idle store | 75 ms of CPU time and 1,230 context switches a second. That is 0.45 ms of a call at 500 a second, and 4.5 ms of an event at 50. |
| `perf` at 500 calls a second | 33% in the two kernel functions that end a switch and a wake-up, 14% in `fdatasync`, 8% applying |
| `perf` at fifty 1 MB events | 18% writing files, of which 7 points are this ext4's search for an inode; 21% switches and wake-ups; 7% AES; 4% copies |
| `GOMAXPROCS` 2 and 1 for all nodes, one run each at 500 a second | 2.36 and 1.94 ms against 2.56, at a p50 of 5.7 and 9.6 ms against 6.3 |
| `GOGC` 400, one run | No gain |

So the work itself is a twentieth of the cost at 500 a second, and no setting halves the rest. A log that one goroutine writes, sends and applies is still the design to try, and it changes the stored format.

A sequential client needs no further credit: 747 of its 747 calls took a pooled one, in 54 µs. By the pool's formula, only a function below about 30 calls a second at each store waits for its scheduler.
