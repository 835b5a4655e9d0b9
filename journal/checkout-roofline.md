# What an order costs

## Problem

The benchmarks' handlers slept, so they missed that a checkout with real libraries collapses when the hosts run out of CPU. `burst bench checkout` now measures one.

## The benchmark's choices

| Choice | Why |
| --- | --- |
| `build.sh` makes the packages, and the binary embeds none | They hold 200 MB of third-party libraries. Linking the Go handler into `burst` would also add its initialization to every copy. |
| The cluster's own binary deploys | The deploying client supplies the language bootstraps, so `--binary` would otherwise time new bootstraps on old hosts. |
| The provider's certificate is appended to the system's authorities | Parsing those is a large part of a first HTTPS call. A file with one certificate would hide it. |
| The provider's nominal time is subtracted | Its own lateness then counts against the cluster. |
| The floor's shop uses no Lambda adapter, and has no durability | It is what a seller would run without a platform. |
| CPU time comes from each process's CPU clock | `/proc/PID/stat` truncates to 10 ms twice, which over hundreds of sandboxes is a millisecond for each order. |
| A short ASGI adapter in `seats.py` | Mangum is not in conda-forge, from which the tests take their Python libraries. |

## The first profile

`59bba28` with four hosts, on 4 cores of a 32-core Xeon virtual machine whose other cores were busy. Single runs; ms of CPU for each order.

| | Floor, 100 a second | Floor, 30 | Cluster, 30 | Cluster, 15 | Cluster, 30, collapsed |
| --- | --- | --- | --- | --- | --- |
| Node.js | 4.8 | 8.3 | 18.3 | 19.6 | 35 |
| Python, both functions | 4.4 | 6.2 | 5.9 | 9.6 | 58 |
| Go | 1.7 | 2.6 | 4.4 | 4.2 | 23 |
| Sandboxes that ended | | | 0 | 0.7 | 54 |
| Hosts | | | 31.5 | 52.0 | 132 |
| Stores | | | 35.8 | 53.9 | 59 |
| Schedulers and gateways | | | 7.0 | 11.9 | 13 |
| **All** | **10.9** | **17.1** | **103** | **152** | **375** |
| p50 / p99 overhead, ms | 11 / 22 | 16 / 58 | 156 / 919 | 98 / 1,678 | 24,241 / 41,482 |

The last column has the settings of the third. It collapsed during the lead-in, at 5 orders a second.

- **An idle cluster uses 0.41 cores**, and each store 0.1 of them, with 1,400 to 1,800 context switches a second. That is 14 ms of each order at 30 a second, and 1 ms at 400.
- **The stores** have no hot function. A quarter of their samples are in the two kernel functions that end a context switch and a wake-up. `GOMAXPROCS=1` for every node saves 9% of all CPU.
- **The hosts, not overloaded:** 16% is `tcp_diag_dump` for the limit on socket buffers, and 13% reads of `/proc` for CPU waits and freezing.
- **The hosts, collapsed:** 35% samples CPU waits, and 8% creates network namespaces. Sampling grows with the number of runs times their duration, so it feeds the collapse.
- **Node.js** costs two to four times its floor, because each copy serves a few dozen orders and so runs mostly unoptimized code.

## The roofline

An order is four invocations, each with an acceptance and a result, and the journal entries of three calls: about 14 commits on three replicas, of which 11 are in series.

| | ms of CPU for each order |
| --- | --- |
| The handlers, warm and batched as in the floor | 11 |
| 4 invocations at the best measured costs of `sustained` (stores 0.47, gateways and schedulers 0.29, a host 0.69) | 5.8 |
| 3 calls through the host, with their journal entries, at about the cost of an invocation's commits (estimated) | 1.5 |
| 3 egress round trips through the relay: 12 system calls of 10 µs each way (estimated) | 0.3 |
| **The bound of this design** | **18.6, or 1.7 times the floor** |

So the goal of 1.5 times the floor's CPU is below what this design can reach with every invocation replicated, even with full batches and optimized code in every copy. The goal of 400 orders a second
on 16 cores allows 38 ms, less the slack that a p99 of 100 ms needs. A sandbox serves one order at a time, so that rate needs about 130 copies each of `shop` and `payment`, and more at the step. Their first invocations
must fit into the first 100 ms, which are 1.6 core-seconds for 40 orders: 40 ms for each order's four fresh copies.

## The result

[Wake-ups in a checkout](checkout-wake-ups.md) has the later measurements, and what stands in the way.
[performance.md](../docs/performance.md#a-checkout-on-16-cores) has the last comparison. The steps to it, on 16 cores of an idle AMD EPYC machine, in single runs except the last two rows:

| Commit | Added | Result |
| --- | --- | --- |
| `b27bfbe` | [A cheaper host](cheap-host.md) | With various settings, and two clusters at once on separate cores, 3 of 7 runs at 150 a second collapsed. The others used 56 to 61 ms for each order. Both runs at 300 collapsed. |
| `39dd4cf` | Prepared first requests, cheaper rounds | 150 a second at a p99 of 109 to 122 ms, with 44 ms. 250 with a new Redis connection for each call, with 42 ms. Goodput 211 at 300, and 127 at 400. |
| `08d663e` | Admission by CPU cost | Goodput 348 to 358 at 400, with 34 to 35 ms. |
| `f1df263` | [Restores that follow the free CPUs](cpu-overload.md#a-second-design-restores-follow-the-free-cpus), versions installed ahead, cheaper calls and rounds | Goodput 378, 372 and 382 at 400, with 33 to 35 ms. At 1,200 it was 412, 427 and 416, and with a crash 375, 328 and 406. |

That machine ran `315b97f` at 150 a second without a collapse, in one run, so the first row's collapses owe something to its neighbours, for which its CPUs waited up to a seventh as long as they ran.
35 ms is 1.9 times the bound above. The handlers take 14 ms against the floor's 8.7, because each copy serves about 30 orders in the step. Hosts and stores take 19, mostly in wake-ups between threads and processes.
