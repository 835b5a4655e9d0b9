# Wake-ups in a checkout

## Problem

At 400 orders a second on 16 cores, [the checkout](checkout-roofline.md) used 31 to 37 ms of CPU for each order, against the floor's 8.7, and refused 3 to 10% of its step.

## Where the time goes

`burst bench checkout --cores 0-15 --rate 400` at `e5d52c39`, on an otherwise idle AMD EPYC virtual machine. The table has the run with the median goodput of three; the others had a p99 of 346 and 439 ms. The first run after
the machine's start is always slower (37 ms, and 401 refusals), probably because the first use of a page faults in the hypervisor. Times are p50 / p99 in ms.

| Orders sent | Cores busy | Refused | Overhead | Start | Hold | Payment |
| --- | --- | --- | --- | --- | --- | --- |
| Before the step, at 5 a second | | 0 | 39 / 560 | 5 / 112 | 12 / 248 | 22 / 200 |
| 0 to 250 ms | 77% | 8 of 89 | 245 / 452 | 21 / 213 | 28 / 80 | 151 / 359 |
| 250 to 500 ms | 84% | 49 of 110 | 200 / 379 | 81 / 212 | 29 / 96 | 65 / 257 |
| 500 to 750 ms | 91% | 26 of 97 | 157 / 276 | 87 / 163 | 30 / 75 | 38 / 101 |
| 750 to 1,000 ms | 87% | 30 of 92 | 65 / 173 | 5 / 96 | 17 / 47 | 38 / 95 |
| 2 to 10 s | 79% | 0 of 3,238 | 56 / 122 | 5 / 16 | 17 / 49 | 33 / 72 |
| **The step** | | **114 of 4,000** | **57 / 272** | 5 / 125 | 18 / 60 | 33 / 180 |
| The floor, in an earlier run | | 0 | 10 / 19 | | | |

| ms for each order | On a CPU | Waiting for one | Context switches (4 other cores, one host) |
| --- | --- | --- | --- |
| Node.js | 7.7 | | 22 |
| Python, both functions | 3.7 | | 14 |
| Go | 2.4 | | 41, of which 17 follow the monitor thread's sleeps |
| All sandboxes | 13.9 | 18.9 | |
| Hosts | 8.1 | 9.9 | 94, of which 30 follow such sleeps |
| Stores | 7.4 | 4.0 | |
| Gateways and schedulers | 1.8 | 1.6 | |

The waits are sums over threads, so not all of them delay an order. Disk waits were not measured apart: the idle order's 39 ms contain 11 commits in series.

**The limit.** The floor's work is 3.5 of the 16 cores, and [this design's bound](checkout-roofline.md#the-roofline) 6.5 with that floor. The cluster uses 12.4.

**Why the last were last.** The slowest 1% were sent in the first 750 ms, which start about 400 sandboxes. At an estimated 20 ms beyond a warm run for each restore and first run, that is 8 core-seconds, and 3.5 cores
are free. Working it off would take over 2 s, so the scheduler refuses about 110 orders and the others wait. Nothing else distinguishes them: no fault, and no slow host.

## Changes

Three alternating runs of 6 s on that kind of machine; ms of CPU for each order. Stores, which nothing here touches, show how much is the effect of less contention or of noise.

| | Host | Go | Node.js | Stores | Goodput | p99 overhead after 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 9.18; 8.15; 8.63 | 4.53; 2.98; 3.13 | 14.0; 8.2; 8.5 | 10.2; 8.2; 8.7 | 294; 370; 359 | 264; 119; 139 |
| A: no thread states at a run's first and last sample | 8.47; 8.14; 7.96 | 3.29; 3.19; 3.11 | 9.5; 8.6; 8.3 | 8.7; 8.5; 8.2 | 358; 371; 372 | 155; 160; 236 |
| **A, with 1 ms of slack for the host's monitor thread and 0.5 ms for a Go copy's** | **6.71; 6.88; 6.94** | **2.37; 2.50; 2.48** | 7.8; 7.8; 8.2 | 7.3; 7.9; 8.0 | **378; 375; 381** | **68; 72; 78** |

A is within the noise of these runs; those reads were 8% of the host's samples. The two slacks were not run apart. Relative to the stores, the host's time fell by 8% and Go's by 17%.
A host keeps 200 µs while it has one processor, because a blocked system call then stops it until the monitor wakes. That rule came after these runs.

**Cost.** Threads that the monitor starts inherit its slack. A tester (a model) made 24 blocking system calls in a Go copy: 23 of its 24 threads then had 0.5 ms, and a sleep of 2 ms took 2.6
(no run without the change). A host's threads can have 1 ms in the same way. The delivery profiles were not run with and without these slacks.

| Tried | Result |
| --- | --- |
| Control nodes at nice 0 | 30.3 to 31.8 ms against 30.5 and 31.1, and as many refusals |
| Huge pages for the nodes' heaps and code | Nothing beyond the noise, in two runs each on busy cores |
| Fewer processors for the host (95% busy, not 50%), together with frequent collections in Node.js | Collapse: goodput 102 to 189 |
| Adding the host's processors every 20 ms during restores, not every 250 | 133 to 169 refusals against 77 to 200, in four runs. I had expected the host's one processor to limit the first 250 ms. |
| At least four processors for the host | 88 to 158 refusals: no clear gain, and [page faults](fault-path.md) would cost more |
| Collecting Node.js's young generation between invocations, with pre-grown goroutine stacks in the host | The host's time rose from 8.1 to 9.7 ms; see below. The stacks (5% of its samples) were not measured alone. |
| That collection under V8's `--predictable`, which alone stops the shrinking | No discards, but V8 aborted in a later full collection. The corpus found that. |

## The result

`a75fbab4`, which also has other work, against `ebdd70f1`, in three alternating runs of 10 s after one unmeasured run. No order failed or had a wrong outcome.

| | `ebdd70f1` | `a75fbab4` |
| --- | --- | --- |
| **400 a second:** goodput | 399; 379; 383 | 389; 385; 387 |
| Refused, of 4,000 | 9; 215; 169 | 113; 149; 128 |
| Overhead p50, ms | 58; 64; 60 | 54; 55; 53 |
| Overhead p99, ms | 222; 390; 464 | 294; 339; 296 |
| That of the tenth second | 93; 151; 112 | 84; 104; 134 |
| CPU for each order, ms | 30.6; 32.6; 32.2 | 29.8; 30.3; 29.3 |
| The hosts' part | 7.7; 8.5; 8.4 | 7.2; 7.3; 7.1 |
| Go's part | 2.2; 2.5; 2.5 | 2.1; 2.2; 2.1 |
| **1,200 a second:** goodput | 417; 457; 469 | 447; 472; 524 |
| Overhead p99, ms | 630; 904; 647 | 719; 633; 537 |
| Start p99, ms | 264; 447; 278 | 273; 291; 254 |
| Decision p99.9, ms | 41; 47; 61 | 44; 72; 42 |
| CPU for each order, ms | 33.9; 31.0; 29.9 | 31.7; 30.1; 27.2 |
| The second function's first tries | All | All |

The CPU time at 400 fell by 7%, and the hosts' by 14%. **Goodput and the p99 are within the earlier code's range**, whose best run beat every new one. The p99 after 2 s was 124 to 166 ms,
so the 68 to 78 of the shorter runs above did not hold; I suspect V8's first scavenges, which only the longer runs reach. The quarters of the first second were 75 to 91% busy, as before.

The floor, in one run, had an overhead of 9 / 16 ms and used 7.9 ms: Node.js 3.4, Python 3.4 and Go 1.1. The cluster uses 3.8 times that. Of the handlers' extra 5.5 ms, Node.js has 4.2, Go 1.0 and Python 0.3.

## What stands in the way

- **The surge is CPU-bound.** A p99 of 100 ms allows 40 slow orders, and the first 250 ms alone bring 100, each with two or three fresh copies. Their cost is flat: a third of a fresh Node.js copy's time is the kernel's, mostly copying and mapping pages.
  More cores or `burst prewarm` should shorten it; neither was run.
- **A copy serves one order at a time.** Node.js's profile in the steady state is 20% inline caches, 28% other built-ins, 23% V8's runtime, 19% kernel and 10% compiled code and libc. Each of about 150 copies runs
  baseline code two or three times a second, and I infer with cold caches; this machine has no counters for them. The floor's six processes run optimized code.
- **V8 discards its young generation page by page.** A copy allocates slowly, so its first scavenge, after some dozens of orders, shrinks both semi-spaces, and later ones discard one again. Each page of 256 KB is a
  notified `madvise` of 0.5 to 1 ms on busy cores: an estimated pause of 100 ms once, and then four calls for every few orders. A seccomp filter cannot know which pages are anonymous already. Replacing the C library's
  `madvise` in Node.js could, and is not built.
- **Linux leaves cores idle.** They were at most 91% busy while orders were refused. On 4 cores of a shared machine, samples showed 30 runnable sandboxes on one core for tens of milliseconds beside an idle one.
- **The host has no peak left.** In the steady state, 45% of its samples are in system calls, in about 440 for each order. Its largest parts are the runs' goroutines (17%) and `net/http` for calls (12%).
