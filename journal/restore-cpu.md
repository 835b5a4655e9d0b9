# Where a restore's CPU time goes

## Problem

144 host cores restored 12,000 Python copies a second, which is 12 ms each, and the host's own process accounted for only 2.2 ms.

## The rest

`perf record -a -g` over `BenchmarkRestoreThroughput/python`, 20,000 restores on a 32-core AMD EPYC virtual machine with Linux 7.3 and
little other work. It reproduces the figure, with 10.9 ms for each restore, invocation and exit. That includes about 0.4 ms of the profiler and the snapshot.

| Part | ms | Largest items |
| --- | --- | --- |
| The host's process | 2.9 | Go's scheduler and collector 0.7; spares, the tracer, reaping and the Runtime API 0.3 each |
| Page faults | 2.0 | 190 copies on write 0.9; fault-around 0.4 |
| The launcher and the stub | 1.9 | Two clones 0.6, mounts 0.4, opens 0.2 |
| The copy's exit | 1.6 | Unmapping 1.0; the mount namespace 0.5 |
| The restore program's mappings, opens and thread | 0.9 | |
| The interpreter and the rest of the copy | 1.0 | |
| Kernel threads | 0.5 | The expedited RCU grace period of each unmount 0.3 |

No lock dominates: spinning is 4% of these samples. **The same work costs 4.8 ms on eight saturated cores, and 3.1 to 4.1 ms on two**, on a quiet machine.
So more than half of the 11 ms is the price of spreading short steps over many mostly idle virtual CPUs. In a real host at 400 restores a second,
waking a thread took 20 to 30 µs and leaving idle as much again, and a restore has about 15 such steps. Small, busy hosts restore more for each core.

## The roofline

A copy that only faulted, ran and exited would cost about 1.3 ms on two cores, from the best profile in [restore-round-trips.md](restore-round-trips.md)
with its mappings. Isolation and the host add 1 ms. 30,000 restores a second therefore need 70 cores at the very least, and 145 at the measured 4.8 ms.

An empty Python handler leaves 161 private pages. About 85 of them equal the snapshot again, so only reference counts wrote to them.

## Tried

| Change | Effect alone |
| --- | --- |
| The memory sampler counts a host with short runs as busy | It had read the cgroups' statistics 50 times a second instead of 4. That was 0.11 ms of 3.07 in the host's profile at 400 a second. |
| Files of `/proc` and cgroups without `os.File`, a simpler init, and one `kill` less | About 355 system calls for each restore fell to 326. |
| One empty IPC namespace for all sandboxes | 4.90 to 4.84 ms on eight cores, in five alternating runs whose ranges overlap. The profile had suggested 3%. **Reverted**: it is a layer of isolation. |
| A fixed pool of 16 spares | Not measured in a burst. The first 16 starts of a host wait for no launcher, where 4 had not. |
| Resuming the session only when the tracer has attached | Together with reading the page map for the entry time, it took a Go restore from 2.4 to 3.0 ms. Both are undone. |

## Results

A quiet 32-core AMD EPYC virtual machine, alternating runs, median (worst). The cluster rows compare `21284de` with `620a55f`, which also has changes to other roles.

| Four runs | Before | After |
| --- | --- | --- |
| `sustained`, `inventory` at 600 a second on one 8-core host: CPU of the host's process, ms | 1.71 (1.86) | 1.59 (1.73) |
| The same: CPU of the whole machine, with stores, gateways and the generator, ms | 11.7 (12.8) | 11.0 (11.9) |
| The same: p99 start, ms | 61 (70) | 37 (67) |
| A call on a reused Python sandbox, from `curl`, with three stores: p50, ms | 3.8 (4.7) | 3.7 (4.1) |

The host was under 2 ms on this machine before, so the 2.18 ms of separate machines has not been shown to fall below 2. **The reused call misses its 3 ms.** The
sandbox and the Runtime API take 0.2 ms of it. The rest is two commits, with a sync of 0.2 ms each, and at least ten messages between processes in series.

| `BenchmarkSupervision` on two cores, seven runs, p50 in ms | `21284de` | Now | With 4 spares | Without the entry probe |
| --- | --- | --- | --- | --- |
| Restore, Python | 2.21 (2.48) | 2.32 (2.43) | 2.14 (2.42) | 2.19 (2.45) |
| Restore, Go | 3.14 (3.30) | 3.18 (3.34) | 2.93 (3.06) | 3.11 (3.21) |
| Reuse, Go | 0.54 (0.60) | 0.56 (0.62) | 0.55 (0.58) | 0.55 (0.64) |

So a restore's latency is unchanged: Python's second and fourth columns run the same code, and show the noise. Four spares beat sixteen for Go in all seven runs. My
reading is that a spare which has waited for 16 restores has left the CPU's caches, which at a host's real rate every spare has, so the pool stays at 16.

## Not built

| Option | Why |
| --- | --- |
| Reusing a sandbox's namespaces and mounts for the next copy | About 20% with `--no-reuse`, by the profile, and nothing in a burst, where no copy has ended. Each kind of kernel state would need a proof that it is clean. |
| One socket for the restore program and the Runtime API | About 0.2 ms, by the profile. A function could then forge the report of a failed restore. |
| Letting the tracer reap init | About 0.1 ms, and a second path for sandboxes that never ran. |
| Turning fault-around off with `userfaultfd` | A copy maps 5,000 to 10,000 pages to read a few hundred, but each copy would hold a descriptor, and need Linux 6.7. |

## A limit of tracing

Every signal is a round trip through the tracer, and a timer is armed again when its signal is taken. A wall-clock timer whose period is shorter than
that round trip therefore keeps its thread from running at all. `TestSignalsDoNotInterruptCallsThatTheHostCompletes` has a period of 0.5 ms, and takes from a few
seconds to over two minutes as the machine's load average goes from 20 to 200. The tracer of a deploy now blocks in `waitid` instead of polling: at a load of
about 100, three runs took 65, 28 and 20 s against 65, 38 and 27. Blocking the signal for a while would end that, but a function would see its mask change.
