# Making the host cheap again

## Problem

A host's CPU time for a warm call had risen by 38 to 94% since `21284de`. In [the checkout](checkout-roofline.md), hosts used as much CPU as all the handlers.

## Changes, each added to the one above

`burst bench checkout --hosts 1 --rate 25 --duration 15s`, on 4 cores of a Xeon virtual machine whose other cores were busy. One run each. The machine's speed varied by a tenth between runs, so the third column
divides by the stores' CPU time, which none of these changes touches. About a tenth of the host's time at this rate is fixed.

| | Host, ms for each order | Host / stores | p50 overhead, ms |
| --- | --- | --- | --- |
| Before | 20.7 | 0.62 | 64 |
| [Sockets are listed](bugs/socket-buffers.md) only if their full queues could exceed the memory limit | 20.2 | 0.54 | 99 |
| One read for each file of `/proc`, parsed in place. A freeze reads the processes' CPU clocks in place of each thread's `schedstat`, and the states once instead of twice. | 15.4 | 0.46 | 68 |
| A caller's request for a report takes no sample of a callee whose CPU clock has stood still | 14.5 | 0.46 | 60 |
| A thaw waits for the threads only after input, or after a second | 13.1 | 0.43 | 55 |
| `PROCMAP_QUERY` in place of the whole of `/proc/PID/maps`, for each `madvise` | 13.5 | 0.41 | 63 |
| A call's connection stays open | 12.3 | 0.40 | 53 |

The last one also took Node.js from 14.1 to 11.9 ms, and Go from 3.6 to 3.0. Three more were measured at 35 orders a second, in two alternating runs each:

| | Host, ms | Stores, ms | p99 overhead, ms |
| --- | --- | --- | --- |
| Before | 13.8; 13.3 | 27.8; 27.9 | 226; 364 |
| Stores, schedulers and gateways size `GOMAXPROCS` to their load, from 3 up. A quiet host creates 16 network namespaces for each in use. | 13.1; 12.6 | 25.6; 24.6 | 263; 225 |
| A sample stops at the first runnable thread, together with the wait for single threads below | 12.6; 11.4 | 24.8; 23.3 | 189; 135 |

On 16 quiet cores at 150 orders a second, a fixed `GOMAXPROCS=3` alone took the stores from 20.2 to 17.9 ms. Creating namespaces was 13% of the host's samples in the first seconds of a step; the spares were not timed alone.

## Why these are safe

- **CPU clocks.** The kernel adds a thread's wait to `schedstat` when the thread runs, which also moves its process's clock. While that clock stands still, only a wait that has not ended can be missing. The meter skips the sample, and
  does not repeat the old one, so its next interval contains the whole wait. It still looks at the states at its timeout's own interval.
- **The thaw.** The wait exists so that a pool sees its server's close before it gets an event. The relay counts all that it sends to a sandbox, and a freeze records that count before it waits for the threads.
- **Kept connections.** The host [had closed each](bugs/call-connections-in-a-shared-pool.md) because a client with one pool may poll the Runtime API on it next. `net/http` now only borrows the connection for one call. The host never closes an idle one, so no
  client races with a close. Beyond 8 connections it keeps none, so [new clients](bugs/idle-call-connections.md) cannot fill the limit.

## Tried or considered, and not kept

| Option | Result |
| --- | --- |
| Skipping the samples of a sleeping sandbox for a 50th of its timeout | With a sample every 10 ms as the reference, threads that wake together were credited 9% of the time instead of 1%. The limit is now the interval that a run without a caller has anyway. |
| Sampling only while the host is contended | Not built. The samples cost most under overload, which is when they would still be taken. |
| Keeping each thread's files open | Not built. It needs two descriptors for each of 11 threads of each Node.js copy. |
| Waiting for each thread of a freeze by its ID, which visits no other tracee | Within the noise. Removed. |
| Leaving threads in an untimed `futex` wait unfrozen | Not built. Freezing and thawing are still a fifth of the host's time. A thread can be woken until the others have stopped, so each would need a second read afterwards. |
| Raft rounds at least 3 ms apart | Stores 20.2 to 17.1 ms at 150 orders a second on 16 quiet cores, but p50 overhead 55 to 75 ms: an order has 11 commits in series. |
| A cheaper egress connection | One takes 0.55 ms in `BenchmarkConnect`, nearly all in the kernel's two handshakes and closes. No function of the host stands out. |

What remains has no peak: a fifth of the host's samples are in the kernel's wake-ups and context switches.

## Calls

A later profile of the checkout had a fifth of the host's samples in gRPC, for journal appends and for the reports of callees' clocks. Appends now use the batched stream of submits, [new callees report late](one-clock.md#new-callees),
and a run no longer builds its own 18 HTTP routes, which took 0.2 ms of each order. gRPC then left the profile. With these and a freeze after 100 ms, the hosts' CPU time at 80 orders a second on 6 busy cores
fell from 17.1 to 12.6 ms for each order, or from 0.78 to 0.65 of the stores' (one run each).

| Not built | Why |
| --- | --- |
| Committing a journal entry beside the callee's acceptance, not before it | A new leader of the callee's shard would release a call whose entry may be lost. |
| Routing a call to its caller's shard, so that one commit holds both | It would save 3 of an order's 11 commits, but a call's shard follows from its stored ID. |
| No last sample of the CPU wait after a success | It is 3% of the host's time, and a caller that has joined the run would be charged for the wait. |

## Restores

I expected a shared lock, and found none. On a quiet 32-core AMD EPYC machine, `b27bfbe` restored 411 copies a second on 4 cores, 1,132 on 10 and 1,609 to 1,737 on 20, and 1,692 on 20 without cgroups. The host and its sandboxes used about 8.5 ms
for each at every size. The 20 cores were three quarters busy, and what limits them there is not established. On 4 Xeon cores those 8 ms are:

| Part | ms | Largest items |
| --- | --- | --- |
| The copies of the three languages | 5.2 | Page faults 1.2, populating written pages 0.7, exit 1.2 |
| The host's process | 1.8 | The tracer 0.4 |
| The launcher and the stub | 1.0 | Two clones 0.3 |

250 restores a second for each core would be 4 ms, which is less than the copies' own share. It needs fewer pages mapped and unmapped, not a faster host.

## A second pass

`burst bench checkout --hosts 1 --stores 1 --gateways 1 --schedulers 1 --rate 50 --duration 10s`, on 4 cores of a busy Xeon virtual machine, in three alternating runs. Each row adds to the one above.

| | Host, ms for each order | Host / store | A warm call at 400 a second: host, ms |
| --- | --- | --- | --- |
| Before | 13.7; 14.0; 13.2 | 1.41; 1.44; 1.43 | 1.02; 1.08; 1.07 |
| Freezing after 100 ms, not 10. An idle sandbox's OOM score changes at the next sample, not at once. One `stat` counts the descriptors. | 11.2; 11.2; 9.5 | 1.31; 1.34; 1.21 | |
| Tracer threads are filled by tracees, and scan once less for each event. Discarding snapshot memory takes three stops, not five. | 11.8; 9.7; 11.7 | 1.27; 1.26; 1.38 | 0.85; 0.85; 0.99 |

The last row is within the noise here. Two earlier pairs gave 11.95 to 11.57 and 11.14 to 10.85, with the other roles unchanged within about as much.

- **100 ms.** A busy function's sandboxes are mostly reused after 10 to 50 ms. Work that a handler has left now runs for that much longer. Checking the CPU clock at 10 ms would bound it as before, for a wake-up after most calls.
- **Tracees.** `waitid` visits each of its caller's, and 32 Node.js copies are 384. A thread now takes copies up to the square root of the host's tracees, and at least 32.
- **The relay** set a write deadline for each chunk, whose timer woke a thread 20 ms later. Without it, and with pooled buffers, `BenchmarkEgress` on one processor went from 84, 94 and 98 µs to 74, 75 and 70 for a request, and
  from 923, 672 and 748 to 842, 597 and 734 with a new connection. A connection remains two handshakes, a notified `socket` and about ten wake-ups. Giving the sandbox the host's own socket would remove those, and with them the lease's and the journal's control of each write.
- **Spare namespaces** were a tenth of the host's CPU time in the seconds after a step. They now wait until the CPUs are half idle. That was not timed alone.

What remains in an order is flat: Go's monitor thread and the growth of goroutines' stacks are 3 to 7% each.

### The roofline of a restore

`perf` at 150 starts a second on those 4 cores, in ms for each start of the three lookup functions:

| Part | ms | Could a design avoid it? |
| --- | --- | --- |
| The functions' own instructions | 1.5 | No |
| Copying written pages, and the faults themselves | about 1.5 | No |
| Mapping and unmapping neighbouring pages | 1.8 | About half; see [fault-around](fault-around.md) |
| Threads, mappings, the rest of the exit | about 2.4 | Only by reusing a process |
| Namespaces, mounts, two clones | 1.2 | Only by sharing them |
| The host's process | 2.2 | In part: it is wake-ups and system calls without a peak |

The goal of 4 ms is below the rows that keep each copy a new, isolated process. The sandbox package alone, with empty handlers on ext4, restores 120 to 220 copies a second for each core.

### Twenty cores

`sustained --hosts 1 --slots 2000 --host-cores 20 --control-cores 10 --state-mb 50` at 3,000 a second, on an AMD EPYC machine with busy neighbours. One run each.

| Launchers | Restores a second | p99 start, s | Sandboxes alive | Idle |
| --- | --- | --- | --- | --- |
| 5 (the default) | 1,372 | 2.2 | 111 | 24% in the run without fault-around |
| 10 | 1,261 | 2.2 | 652 | 21% |
| 20 | 1,122 | 5.2 | 885 | |
| 5, with a real-time policy | 1,178 | 6.0 | 510 | 13% |

The queue is in front of the launchers, so I took them for the limit. They are what keeps the host from collapsing. With more of them, exits fall behind, and **the shared lock appears: the kernel's task list lock**. In the last row its writers had 10% of the
samples, and its readers spun for 4%, in `waitid`, in `kill` of a process group and in `mm_update_next_owner`. The last walks every process of the machine when a memory's owner exits before its other threads, so it grows with the backlog. The shrinkers' mutex, for
each new `/proc` and `/tmp`, had 2%. Each thread of a copy takes the task list lock at its clone, attach, exit and reaping. Fewer threads in a snapshot, or ending the leader last, are the next things to try. On 2 cores, 4 launchers also tripled the p99 for the same rate.

## Against the release

On that machine, in three alternating runs of `315b97f` and `39dd4cf`, which also has other work:

| | `315b97f` | `39dd4cf` |
| --- | --- | --- |
| A warm call of the heap functions at 5,000 a second: host, ms | 0.97; 0.87; 0.89 | 0.94; 0.92; 0.85 |
| Restores a second on 20 cores | 1,738; 1,749; 1,932 | 2,002; 2,118; 2,111 |
| The checkout at 150 a second, one run each after a lead-in of 30 s: host, ms for each order | 14.4 | 12.9 |

**The warm call did not get cheaper.** Those handlers return within the first sample's delay and open no socket, so none of these changes concerns them, and I did not profile that case. `21284de` was not run again.
The checkout's gain is also smaller here than the 40% above. That table began at a commit after the release, and the two were not compared on one machine. Why four hosts on 16 mostly idle cores use as much for each order as one on 4 is not established.

A wrong guess: I took much of the hosts' time for storing the new versions ahead. A lead-in of 30 s in place of 5 changed nothing (12.9 ms in both).
