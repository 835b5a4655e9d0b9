# Placement by measured costs

This replaces the policy of [replica-sets.md](replica-sets.md). Pairs are p99 start / p99 overhead in ms. Unless stated, each is
**one run** on 50 two-core virtual machines with three stores and two gateways of four cores, at half of the benchmark's load:
200 starts for each host (**dense**), or two hosts on each machine with 20 starts each (**sparse**). Other parts of the system
changed between the two runs of a row too, and the machines are noisy: three dense `cold` runs of one design gave 217 / 1,087,
251 / 1,519 and 260 / 1,381. Differences below a third prove nothing.

## Problem

The policy had constants for a start's CPU time and stall, saw no handler's CPU, and kept a function resident for 200 times its
instantaneous load. CPU-bound handlers waited seconds beside idle hosts, a batch of three calls moved 100 MiB for each, a surge
from silence found nothing on any disk, and a few copies were worse than none. Demand went through every store for every cell.

## Design

| Question | Answer | Rejected |
| --- | --- | --- |
| Which host? | The least added delay: work times the square of the slowdown, which is the marginal cost under processor sharing. | The caller's own delay. It loads a host with a copy until that is as slow as one without. |
| CPU load | `/proc/stat` for the affinity set, plus the run queue when that is saturated. The scheduler adds its own placements and smooths only what they do not explain. | PSI is for a whole machine or needs a cgroup. `/proc/schedstat` is absent from common kernels. |
| Costs | Start time, handler CPU and stall for each function, from hosts' counters. Three priors remain for a function that has not run. | CPU use divided by starts, which includes fills and other hosts. |
| What is stored | Each host sorts functions by weight ÷ hash(function, host). The weight is the peak demand, kept in the catalog. | A global knapsack: it needs agreement, and one change moves many copies. |
| Demand | Restores of the last second plus the average of busy sandboxes, less two standard deviations. Schedulers exchange it directly. | A cell's or a scheduler's own share scaled up: affinity concentrates traffic, so the sample is biased. |
| Set size | Hosts until a fill saves less than its price, within the function's share of the demand. | |

The rule "move a byte when it saves more than it costs" still needs prices, and no measurement gives the chance of an
unannounced surge. `idlePrice` is that prior: 100 running sandboxes of a 110 MB heap justify about 1,000 hosts. Unlike the factor
that it replaces, it scales with the measured stall and matters only while the fleet is nearly idle.

## What each step gained

| Step | Before | After |
| --- | --- | --- |
| Smoothing the CPU load, and a start's cost from CPU time (`burst`, dense, 4 s lead-in) | 109 / 161 | 34 / 71 |
| A price for opening a version on another set's host (`cold`, dense): versions for each host | 1.7, and 276 / 1,358 | 1.0, and 217 / 1,087 |
| Pausing fills while a set opens or faults (`cold`, sparse) | 658 / 2,179 | 354 / 1,389 |
| The same for the page cache (`silent`, sparse) | 290 / 568 | 117 / 256 |
| The same (`silent`, dense): worst 100 ms | 415 / 962 | 318 / 630 |
| Counting a start until its handler's entry (`silent`, copies on 15% of the hosts) | 847 / 1,642 | 142 / 1,144 |
| Counting waits for the disk as load (the same) | 113 / 930, 127 / 1,018 | 163 / 990, 133 / 881: no measurable gain |
| Pausing storing ahead during a surge (the same, storing unfinished) | 211 / 5,627, 215 / 3,833, 195 / 1,400 | 127 / 1,018, 12 s after the deploys |

The last row's single run may have had less left to store than the three before it. Copies on 15% of the hosts halve the p99 start
of `cold`, but gain little on its overhead: the starts that spill are cold first runs either way. Commit 2f3ee6b gave 280 / 2,078 in
dense `cold`. `mixed` gave 35 / 84, and `onsale` on 150 hosts with 450 versions 60 / 90. The last `burst` runs had 6% and 11% of
503s from the stores, and gave 70 / 141 (dense) and 159 / 682 (sparse, where 4 s are too short for the fills; 64 / 305 earlier).

Whether to fill during a cold surge depends on the density. `contentionPrice` lies between the two:

| `cold` | Fills at once | No fill during the surge | A remote fault takes |
| --- | --- | --- | --- |
| Dense | 224 / 1,098, median overhead 58 | 234 / 1,210, median 135 | 7.1 or 5.3 ms |
| Sparse | 605 / 2,134, median 129 | 534 / 1,381, median 261 | 12.4 or 5.6 ms |

## Wrong guesses

- **One sample of the run queue** was meant to show overload at once. A host reports just after a start, so the sample was 2 to 5
  on a machine that was 40% busy, and starts gathered on whichever host had last looked idle.
- **A start's wall time** was 1 ms, because a sandbox is restored before its invocation arrives.
- **Stall ÷ runs** fell to 2 ms in a surge's first 200 ms, when runs were counted and their stall was not yet. Cold hosts then looked free.
  A run's weight now enters the average over half a second.
- **A price that grew with the rate of stalls** stopped the dense fleet's fills first, which is the wrong one. And with the measured stall
  on the other side, fills justified themselves by the stall that they caused. The saving is now capped at the prior.
- **Noise hid a fault.** The first run with copies on 15% of the hosts gave about 170 / 600, because the noisy load spilled starts
  by accident, presumably. After smoothing it was 847 / 1,642: starts that waited for the disk used no CPU, so nothing showed them.
- **The hosts' pacers were expected to protect a surge from storing ahead.** A host cannot see what its transfers cost the faults of
  others: 14 to 16 GB moved instead of 6, and a remote fault took 19 to 29 ms.
- **A new planner sent no replica set before a host's storage plan.** Simulated with 20,000 hosts on two schedulers, that took 50 s and
  left 31% of the starts with remote faults.
- **Recording every function's peak** would reorder full disks one function at a time. Only a surge changes a weight.

## What storing ahead costs

Three heap functions took 12 to 13 GB for 50 hosts, and 1.0x their size from the origin. **Extrapolated** to 100 deploys a day of
110 MB each, on hosts with room for all: 11 GB a day for each host (1 Mbit/s), and 210 s of CPU at the 19 ms for each MB measured in
[replica-sets.md](replica-sets.md). The disk holds one version of each function, and replaced ones until the space is needed.

## The planner's cost

With 6,000 versions on 32 cells of 64 hosts (`BenchmarkStep`, one loaded EPYC core), a step takes 0.2 ms for 3 functions with
demand, 0.9 ms for 100 and 0.7 ms for 1,200, because its work is bounded. A surge reaches the other schedulers within one step of
10 ms, whatever else runs; it took 261 ms with 100 functions. With 1,200, a pass over all cells takes about five steps. A choice of host takes 0.9 µs in
batches of 16. Demand reports follow growth by a fixed share, so their number is logarithmic in the burst (69 and 90 for 500 and
10,000 starts, simulated) and no longer constant.

## Simulation

The rows for `onsale` are superseded by [onsale.md](onsale.md).

The model now has the first sandbox's faults and the measured fault times. Before that it predicted 20 ms for the cold p99 start,
and its test's limit of 150 ms said nothing. It still leaves out the commit, senders and the disk, so it is optimistic: it misses
the overload of the hosts with copies. The model's figures are **simulated**, for two-core hosts, seed 1:

| Scenario | Hosts | Simulated | Without delivery ahead | Measured above | Delivered |
| --- | --- | --- | --- | --- | --- |
| `burst`, 4 s lead-in | 100 | 5 / 15 | 232 / 818 | 34 / 71 | 13 GB |
| `silent` | 100 | 58 / 95 | 261 / 849 | 81 / 161 | 0 |
| `silent`, copies on 15% | 100 | 107 / 269 | 261 / 849 | 113 / 930 | 8 GB |
| `cold` | 100 | 210 / 770 | 268 / 917 | 217 / 1,087 | 12 GB |
| `silent` | 1,000 | 78 / 101 | 298 / 879 | 117 / 256 | 0 |
| `cold` | 1,000 | 237 / 719 | 298 / 873 | 354 / 1,389 | 117 GB |
| `onsale` | 2,000 | 1 / 11; tail 64 / 78 | | | 287 GB |
| `onsale`, after an earlier surge | 2,000 | 1 / 11; tail 64 / 78 | | | 8 GB |
| `onsale` | 20,000 | 1 / 11; tail 6 / 53 | | | 5,194 GB |

The starts of `onsale` take 1 ms because their sandboxes are restored ahead and the commit is left out. Its bytes exclude what was
stored before the lead-in; at 20,000 hosts they include storing that two schedulers had not planned by then.

```sh
go test ./internal/scheduler/simulation -run '^$' -bench . -benchtime 1x -timeout 1h
```
