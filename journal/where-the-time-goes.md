# Where the time goes

## The question

On one machine, hosts share a disk and a network without delay, and 32 cores hold 12 of them at most. Three things therefore need separate machines:

1. With 100 hosts that fetch the same versions over real links, which phase of `burst`, `fresh` and `cold` is furthest from its limit, for lookups and for searches?
2. Are the hosts computing, sending or waiting in that phase, and why are the last ones last?
3. Does a cluster get slower with each cold burst, as `315b97f` did?

The profiles are defined for 100 hosts with one to a machine, so that is the smallest cluster that answers them.

## The machines

`851b96fb` ran on 100 two-core AMD EPYC virtual machines with one host of 253 slots each. Three stores, two gateways with a scheduler each, and the generator had eight cores each.
Links were capped at 1 Gbit/s. Every run has 20,000 starts in 10 s, and a host is killed after 1 s. Four properties of these machines are in every figure:

- The network is a tunnel on the same cores, with a round trip of 2 ms when idle.
- Other tenants take CPU time (**steal**): 10 to 48% of the worst control machine's in a run, and a different machine's each time. Single hosts lose up to 55%.
- Freed memory goes back to the hypervisor, so the first write to a page costs 2 to 5 ms for each MB.
- The kernel's `kdamond` walks the mappings of shared pages. It took up to 24% of a host with 200 sandboxes.

Phases and milestones are from `burst bench --breakdown`. Shares are from a throwaway sampler of `/proc` and the nodes' metrics, every 100 and 200 ms, which took 1% of a host.

## The table

Each column is one run, the middle one of its profile by p99 overhead (of two, the better; of four, the third). [All runs](#every-run) are below. Times are in ms.

| | `burst` | `fresh` | `cold` | `burst --search` | `fresh --search` | `cold --search` |
| --- | --- | --- | --- | --- | --- | --- |
| **Start**, p50 / p99 | 14 / 40 | 16 / 72 | 18 / 297 | 19 / 330 | 32 / 226 | 69 / 1,659 |
| Its limit | 6 | 6 | 30 | 6 | 6 | 30 |
| **Overhead**, p50 / p99 | 35 / 69 | 38 / 538 | 97 / 3,060 | 107 / 19,413 | 322 / 4,429 | 8,031 / 35,309 |
| Its limit | 13 | 13 | 560 | 65 | 65 | 1,100 |
| p99 overhead ÷ limit | 5 | 41 | 5 | 300 | 68 | 32 |
| **One request**: the median; the mean of the 1% with the highest overhead | | | | | | |
| Retries after a 503 | 0; 5 | 0; 14 | 0; 40 | 0; 0 | 0; 1 | 0; 1 |
| Decision | 12; 17 | 12; 16 | 14; 22 | 10; 11 | 12; 14 | 11; 13 |
| In it, on average: placement + commit | 0.3 + 5.9 | 0.6 + 6.1 | 0.5 + 6.8 | 0.2 + 6.5 | 0.2 + 9.2 | 0.5 + 7.7 |
| Opening and restore | 1; **36** | 3; 45 | 1; 106 | 5; 71 | 17; 53 | 55; 712 |
| Work, with its faults | 1; 7 | 1; **639** | 55; **2,722** | 51; **22,609** | 231; **4,888** | 7,742; **39,466** |
| Waking up after the hold | 6; 14 | 6; 40 | 9; 319 | 9; 135 | 10; 79 | 11; 71 |
| Result: commit and return | 14; 23 | 13; 13 | 13; 43 | 11; 12 | 13; 14 | 17; 16 |
| **Hosts**, in s from the load's beginning: half; 90%; the last | | | | | | |
| First working set arrived | -9.7; -9.6; -9.5 | -4.3; -2.7; -2.1 | 0.3; 0.3; 0.5 | -9.6; -9.6; -9.6 | -8.1; -7.9; 0.1 | 0.4; 0.4; 0.5 |
| First start | 0.06; 0.13; 0.6 | 0.11; 0.25; 2.1 | 0.29; 0.46; 0.49 | 0.05; 2.6; 9.3 | 0.12; 0.30; 1.0 | 0.35; 0.55; 0.66 |
| First work done | 0.06; 0.13; 0.6 | 0.14; 0.9; 2.1 | 2.2; 3.1; 4.2 | 0.08; 8.7; 18 | 0.21; 1.5; 4.8 | 8.3; 16; 32 |
| First version complete in memory | -4.4; -3.2; 0.0 | -1.9; 0.5; 3.3 | 19; 40 hosts not by 22 | -5.2; 9.0; 31 | -6.7; -6.1; -2.0 | 21; 27; 50 |
| Last start | 10.0; 10.0; 10.0 | 10.0; 10.0; 10.0 | 9.5; 10.0; 10.0 | 9.8; 10.2; 11.8 | 9.8; 10.1; 10.2 | 9.8; 11.9; 15.1 |
| **Hosts' CPU time** until 90% had their last start, % | | | | | | |
| Computing; of which the node process | 17; 6 | 36; 11 | 32; 17 | 53; 9 | 75; 12 | 66; 26 |
| Sending: the tunnel | 2 | 2 | 7 | 3 | 3 | 10 |
| Waiting for the hypervisor | 3 | 3 | 5 | 4 | 3 | 10 |
| Idle while a handler waits for a page | 0 | 0 | 8 | 2 | 1 | 11 |
| Idle otherwise | 77 | 59 | 47 | 38 | 18 | 4 |
| Link busy; disk busy | 0; 0 | 3; 0 | 4; 0 | 1; 0 | 2; 0 | 5; 0 |
| Remote faults outstanding on a host | 0.0 | 0.2 | 2.8 | 1.2 | 0.6 | 14 |
| **Stores**: CPU busy; disk busy; steal, % | 22; 19; 12 | 21; 22; 12 | 23; 21; 11 | 20; 23; 11 | 22; 24; 18 | 23; 19; 14 |
| **Gateways**: CPU busy; steal, % | 23; 27 | 21; 21 | 21; 38 | 17; 7 | 17; 3 | 19; 13 |
| **Why the last were last** | Slower machines | Waiting for a version | Waiting for pages | More work, on few cold hosts | Waiting for a version | CPU, and a slower machine |

### How the limits are counted

| Limit | Terms |
| --- | --- |
| Start, 6 | 2.5 round trips (generator, gateway, leader, follower and back, host), and 1 ms for the sync and the event's delivery. The restore runs beside the commit. |
| Overhead, 13 | As much again for the result, and 1 ms of work |
| Cold start, 30 | 6, three reads of the manifest over two hops (12), a working set of 1.3 MB on the link (10) and a restore (3) |
| Cold lookup, 560 | 30, [200 faults in series](cold-opening.md#what-limits-the-overhead) of 1.3 hops at 2 ms, and the result. The whole version would take 1,070 on the link. |
| Search, 65 | 13, and the 53 ms of CPU that a mean search took with its restore, in the run in which every version was installed. That term is measured, not derived. |
| Cold search, 1,100 | 30, the largest version (127 MB) on the link, and a search |
| `fresh` | As `burst`, because the three versions need 2.8 s on a link, and have at least 4 |

### Why the last were last

- **`burst`.** Two hosts that lost 34 and 37% to steal had 87 of the 200 slowest. None of the 200 had a major fault.
- **`fresh`.** All 200 are Node.js, the largest version, which hosts had not yet stored, and 199 were sent in the first second. Hosts had stored ahead at 70 to 190 Mbit/s while they were 35 to 80% idle. With searches, 197 of the 200 are of the one version that was late.
- **`cold`.** 195 were sent in the first 500 ms, on 36 hosts, and 191 are Node.js. They wait for their faults, of 10 ms each instead of 2.6. The last host to finish its first had 42% steal.
  The median suffers from something else: the scheduler paused the fills until the load had ended, so hosts received 38 Mbit/s and were half idle.
- **`burst --search`.** Python's 26 hosts ran out of CPU after 4 s. Its starts then went to five hosts without the version, at 60 to 110 a second each until their slots were full, while a tenth of the fleet had no start before the eighth second.
  Those are the second run's figures. In the first, three such hosts had all 200.
- **`cold --search`.** Every host is out of CPU from the first second, and receives under 50 Mbit/s. Faults take the time that the fill needs, and the bulk window takes the delay for a full link. One host with 55% steal still got 241 starts, and had 166 of the 200.

## Every run

Pairs are p99 start / p99 overhead in ms, in the order in which they ran. All runs of `851b96fb` used one cluster, whose functions were deleted after each. The other builds had clusters of their own on the same machines, idle between their runs.
No answer was wrong, no accepted invocation was lost, no replay changed, and origin reads were at most 1.00x.

| Profile | Pairs | At first try, % | Decisions over 50 ms | Longest rerun delay |
| --- | --- | --- | --- | --- |
| `burst` | 29 / 60; 88 / 345; 40 / 69 | 100; 98.6; 99.6 | 0; 156; 41 | 302; 209; 153 |
| The same at `315b97f` | 62 / 92; 68 / 107; 62 / 92 | 99.0; 96.4; 97.0 | 291; 150; 5 | 290; 253; 411 |
| `fresh` | 72 / 538; 88 / 358; 119 / 689 | 98.5; 98.1; 96.3 | 233; 144; 92 | 158; 142; 333 |
| `silent` | 41 / 82 | 99.1 | 0 | 148 |
| `cold` | 197 / 1,511; 297 / 3,060; 401 / 3,048; 287 / 3,769 | 94.2; 94.9; 99.8; 99.2 | 131; 1,218; 15; 0 | 316; 480; 160; 180 |
| The same at `315b97f` | 393 / 1,286; 158 / 1,964; 695 / 4,689 | 99.9; 100; 97.8 | 9; 0; 8 | 151; 689; 139 |
| `burst --search` | 330 / 19,413; 393 / 21,300 | 99.8; 100 | 1; 6 | 145; 152 |
| `fresh --search` | 226 / 4,429; 599 / 17,575; 81 / 521 | 99.4; 100; 98.4 | 0; 0; 4 | 249; 228; 190 |
| `cold --search` | 3,241 / 39,407; 1,659 / 35,309; 3,733 / 31,007 | 96.4; 98.9; 95.9 | 0; 2; 25 | 187; 252; 230 |
| The same with `--starts 10000` | 525 / 12,615 | 99.9 | 0 | 139 |
| `burst --starts 24000 --duration 3s` | 2,588 / 5,299 | 85.4, and 352 refused for good | 8 | 217 |

The runs of `315b97f` alternated with the last two of `burst` and `cold`, and its first `cold` had a generator lag of 373 ms. The samples were collected during the first `fresh --search`, and `perf` ran on four hosts in the third `burst` and in the second `fresh --search` and `cold --search`.

**Does a cluster get slower?** Cold searches did not, in runs 27 minutes apart. Cold lookups did, from 1.5 to 3.8 s, but so did `315b97f`, and new clusters of other builds gave 1.1 to 3.3 s.
The first run's fills ended after 8 s and the others' after 13 to 16, so the step is probably the scheduler's pause. I found no state that accumulates, and have not excluded it.

**503s and late decisions** appear with both releases, at 2,000 requests a second on machines that are a fifth busy. At `851b96fb`, every run with over 100 late decisions had a control machine with at least 30% steal, and the two with at most 10% had 0 and 6.

**At 8,000 starts a second** the 60 hosts that held a version used up their slots within 2 s. The rest had none, because 200 running sandboxes do not justify 100 fills, and took 80 to 350 starts a second from empty caches.

## Changes that ran on these machines

| Build | Profile | Pairs | Median overhead |
| --- | --- | --- | --- |
| A: a bulk window that discounts jitter, slow faults that count more, and priority for starts | `cold --search` | 3,764 / 50,131 | 7,558 |
| | `cold` | 209 / 2,495 | 150 |
| B: A, and fills and storing ahead discount jitter too | `cold` | 158 / 1,377; 150 / 2,337; 236 / 3,266 | 47; 91; 69 |
| | `fresh` | 82 / 204 | 41 |
| | `cold --search --starts 10000` | 376 / 8,332 | 1,276, against 2,254 |
| | `cold --functions trades --state-mb 2000 --starts 100 --duration 1s --hold 1s --crash-at 0` | 765 / 18,516 | 12,641 |
| **B with `contentionPrice` 4 instead of 8**, which was kept | `cold`, alternating with B's last two | **136 / 1,088; 133 / 1,798** | 39; 39 |
| B with a price of 0 | `cold` | 259 / 1,914 | 61 |
| That, and a version is awaited after 32 faults instead of 256 | `cold` | 293 / 4,342 | 50 |

A halved the median host's fill in a cold search, from 19 to 8 s, and not the tail. I had guessed that lookups should await their version too. Their faults then took 40 ms instead of 10, behind the fill.
The 2 GB function is 606 MB on the wire, or 4.8 s of a link. Its fills took 10.6 s on average, on hosts that were out of CPU at 200 to 460 Mbit/s.

## The sale

[A later table](sale-after-scaling-out.md#where-the-time-goes) has the cause of this collapse, and the sale without it.

`burst bench onsale` at `a0f79082`: 40,000 starts in 15 s, half of them searches, on about 2,000 hosts that share 200 eight-core machines. [All runs and the machines](sale-with-searches.md), which had 15 to 21% steal.
The first column is the first of the two runs with 6,000 versions. The second has no tail and no preseeding, and its stores had the fix of their send window. Its shares are from 78 of the 191 machines.

| | With 6,000 versions | With 6 | Limit |
| --- | --- | --- | --- |
| **The whole job**, s until half, 90%, 99% and all results had arrived | 42; 63; 84; over 140 | 26; 31; 60; 122 | 23.5; 29.5; 30.9; 31.1 |
| **Start**, p50 / p99, ms | 32 / 8,230 | 33 / 4,629 | 6 |
| **Overhead**, p50 / p99, ms | 7,831 / 54,300 | 439 / 26,204 | 13 for a lookup, 65 for a search |
| p99 overhead ÷ a search's limit | 835 | 403 | |
| **One request**, ms: the median; the mean of the 1% with the highest overhead | | | |
| Retries after a 503 | 0; 20 | 0; 14 | |
| Decision | 11; 15 | 15; 20 | |
| In it, on average: placement + commit | 22 + 11 | 16 + 5 | |
| Opening and restore | 8; 2,109 | 9; **23,074** | |
| Work, with its faults | 7,195; **62,486** | 328; **16,655** | |
| Waking up after the hold | 16; 562 | 15; 580 | |
| Result: commit and return | 27; 489 | 12; 37 | |
| Remote faults for each start; ms for each | 45; 222 | 24; 61 | 0; 2.6 |
| **Hosts**, in s from the burst's beginning: half; 90%; the last | | | |
| A version complete on disk | 2% of them by 37 | 25; 79% of them by 37 | -2.3 |
| A version complete in memory | 2% by 37 | 28; 73% by 37 | -1 |
| First start | 1.6; 21; 122 | 1.5; 7.5; 65 | |
| First work done | 12; 40; 122 | 6.4; 16; 66 | |
| Last start | 19; 56; 124 | 12; 45; 106 | 15 |
| The long tail, from 90% to the last | 68 | 61 | |
| **Host machines' CPU time**, %: in the lead-in; from 0 to 37 s | | | |
| Computing | 29; 43 | 28; 37 | |
| Of that, the node processes | 24; 33 | 23; 25 | |
| Sending: the tunnel | 7; 7 | 6; 5 | |
| Waiting for the hypervisor | 17; 16 | 21; 19 | |
| Idle while a handler waits for a page | 1; **23** | 1; 6 | |
| Idle otherwise | **46**; 11 | **43**; 33 | |
| Link busy | 7; 15 | 28; 19 | |
| Disk busy | 1; 0 | 0; 0 | |
| Remote faults outstanding on a host | 0.1; 5.7 | 0.2; 0.8 | |
| **Stores** in the burst: CPU busy; disk busy; steal, % | 29; 17; 18 | 25; 17; 5 | |
| **Schedulers**: CPU busy; steal, % | 39; 15 | 46; 17 | |
| **Gateways**: CPU busy; steal, % | 11; 19 | 11; 16 | |
| **Why the last were last** | Waiting for the origin, and probably for owners on four machines that had almost stopped | Slower machines, and probably waiting for them as owners | |

The sampler ended after 37 s, before 90% of the hosts had their last start, so the shares cover less than that period.

**The limits.** The job is 15 s of arrivals, each held for 16 s. Those of a request are [as above](#how-the-limits-are-counted), for hosts that have their version. They can: the mean version is 105 MB, so ten hosts need 7.7 s of the 10 s lead-in
on their machine's 1.1 Gbit/s, and about a second more to install it. At the measured 31 ms for each MB, that is 40% of the fleet's CPU time in the lead-in. The burst itself needs about a tenth.

**The machines mostly waited**, so what must change is how they coordinate. In the second column, 164 of the 395 slowest starts were on three machines, of which two were unreachable at times. That fills elsewhere waited for such machines is inferred: I have no times for single owners.

| Gap | Obstacle | The measurement |
| --- | --- | --- |
| No version before the burst | A fill needs every owner of its cell, and unless it is awaited, installs nothing before its last chunk. A slow owner that still answers is never passed over. | Machines were 43% idle and links 28% busy in the lead-in. From 80% of a fill's bytes to its end took 15 s at the median. One machine in seven had over 40% steal. |
| Storing 6,000 small versions | Each is striped over all owners, so messages are small. The origin serves them in one queue with a surge's chunks. | Four cores for 45 Mbit/s. 1,940 readers waited at each store, and 130 to 1,650 after the fix. |
| A wait becomes a rerun | A host ends a sandbox whose page has not arrived in time, and the rerun faults again elsewhere. | 14,518 reruns of 40,000 |
| 503s | Placement waits for a scheduler whose machine pauses. | A fifth of the placements took over 32 ms, beside commits of 5. |

## What stands in the way

| Gap | Obstacle | The measurement |
| --- | --- | --- |
| `burst`, 5 times its limit | Ten messages in series, each of which wakes a virtual CPU that another tenant may hold. No machine is over a quarter busy. | A commit of one round trip and a sync takes 3.8 ms with 4% steal on the stores, and 10.8 with 22%. The quietest run had a median start of 10 and overhead of 28. |
| Cold lookups, 2 to 3 times after the change | Faults in series, on hosts that all make them at once. Fewer round trips need a prefetch of what a faulted page points to, which is not built. | 8 to 10 ms for each fault; a fill that begins at once makes that 40. |
| Cold searches, and large functions | CPU time for each byte. Two cores cannot receive, verify, store, serve and install at the link's rate. Extents of 1 MB are not built. | The 2 GB run: the node 40% and the tunnel 12% of a saturated host, at a third of the link's rate. |
| Searches at 20 a second on two cores | Little room: a fresh copy maps and copies thousands of pages, so any backlog drains slowly. | 53% busy with everything installed and extracted, and 80 to 90% otherwise. |
| `burst --search` | A function's share of the hosts follows its sandboxes, not its CPU time, which is known only when a run ends. | Python's 26 hosts got 20 to 33 starts a second, and fell behind while the fleet was 44% idle. |

## Starts that follow a wait

A host's estimated stall falls with the runs that it has begun. That count stops once the version is awaited, but a cold host has begun about 60 runs by then, so it looks five times cheaper than an idle one.
The question for 24 machines, since a fault on one machine is too short to show this: does `burst --search` spread, and finish sooner, if no run counts while the version is awaited?

`79a4cf17` ran with and without that rule on 24 hosts like those above, with two-core stores, gateways and generator. Each pair has one seed, and the build without the rule ran first in the three of `burst`.

| | Without | With |
| --- | --- | --- |
| `burst --search --starts 4800 --running 48`: p99 start | 1,088; 2,950; 1,559 | **690; 317; 912** |
| Its median overhead | 561; 1,761; 2,187 | **318; 317; 824** |
| Its p99 overhead | 15,515; 22,510; 18,346 | **9,855; 11,962; 14,223** |
| At first try, %; refused for good | 93.1, 73; 95.0, 4; 88.6, 86 | 96.6, 0; 99.5, 0; 95.8, 5 |
| Invocations with over 20 major faults | 628; 1,310; 1,559 | 453; 818; 1,267 |
| The most of those on one host, of one function | 73; 152; 131 | 74; 134; 106 |
| `cold --starts 4800`, one run: p99 start; median and p99 overhead | 256; 147, 2,749 | 260; 272, 3,139 |

It won all three pairs and was kept, but searches still break promise 5. I had expected an even spread. The most on one host hardly fell, since a host takes up to a second's starts before it reports the wait; fewer went to cold hosts at all.
The one pair of cold lookups is worse by less than their runs differ, so a cost there is not excluded. The rule has not run on 100 hosts.

## On one machine, afterwards

`a75fbab4` ran on idle 32-core AMD EPYC machines. The searches have `--hosts 6 --starts 600 --duration 5s --host-cores 2 --control-cores 4 --crash-at 0`.

| Load | Pairs | Alternating with |
| --- | --- | --- |
| `burst --functions seat-hold,payment --warmup --hosts 8 --starts 3500 --duration 4s` | 22 / 57; 8 / 19; 29 / 36 | The baseline: 3,209 / 3,224; 1,760 / 1,776; 1,737 / 2,392 |
| `fresh --search`, after each of those | 35 / 428; 26 / 348; 19 / 209 | |
| `burst --search --running 12 --lead-in 8s`, after that | 52 / 572; 68 / 1,144; 24 / 109 | |
| `fresh --search` alone, on a second machine | 13 / 69; 14 / 76; 13 / 70 | `ebdd70f1`: 67 / 876, as the machine's first run; 13 / 73; 15 / 76 |

The second row looked like a regression, and the last shows none. I did not find why they differ; memory that had not been written before is the likely cause.
