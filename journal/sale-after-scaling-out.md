# The sale after scaling out, and with slow machines

## Questions

One machine has no network between its hosts, no stolen CPU time and cores for 12 of them, so these need separate machines:

1. When nine in ten hosts joined a minute before the sale, where does its time go, and do the changes since ebdd70f1 remove the gap? 224 hosts on 28 machines are the least that has several cells at the sale's density.
2. Does `cold --search` on 100 hosts start within 300 ms? The profile is defined for 100 hosts with one to a machine.
3. Does the whole sale, with 2,000 hosts and 6,000 versions, still collapse? It runs only after the first question is answered.

## Answers

1. The gap was a collapse, and it is gone. The worst of three runs had a p99 start of 88 ms and a p99 overhead of 237, where ebdd70f1 took 23 to 37 s. First tries miss 99.9% in two of the three.
2. No. Its p99 start is 1.8 to 4.1 s, against 0.9 to 4.5 at ebdd70f1, and **its median start has doubled**.
3. No. A minute after scaling out it gave 114 / 458 ms, with every answer right. It misses the goals and promise 1, and a minute after a restart of the whole cluster one of two runs missed promise 5.

A pair is p99 start / p99 overhead in ms.

## Method

Eight-core AMD EPYC virtual machines had round trips of 2 to 3 ms through a software tunnel, about 1.1 Gbit/s each, and `--cache-size 1700MB` for each host.

| | A ninth | The whole sale |
| --- | --- | --- |
| Hosts | 224, 8 to a machine; 200 join | 2,000, 10 to a machine; 1,800 join |
| Other nodes, one to a machine | 3 stores; 2 gateways with a scheduler each | 9 stores, 3 gateways, 4 schedulers with four cores |
| `burst bench onsale --deploy-at -0.2` with | `--starts 4480 --running 22 --versions 672 --large-versions 3 --tail-rate 22`, in 3 parts | Defaults, in 5 parts |

One machine ran all parts, always with the generator of 56da41de, and each run had a new seed. The long tail was deployed once. **Every run then began with a start of the stores from their disks**, which makes them forget who holds a chunk, and begin a scrub.
The first tenth of the hosts started with them, and the six main functions were deployed. The others joined empty after 35 to 50 s, and the burst began 60 s later.
The first hosts also started empty, except in the whole sale at 1e128653, where they had been there for the deploys. That is harsher than a fleet that has run for days.

A throwaway sampler read `/proc` twice a second. From the second cluster on, a throwaway program also sent 100 datagrams a second along the **bare path** of an acceptance: generator, gateway, a random store, the first of two others, and back, with no work and no disk.
It shows the machines' own delay. It is no strict bound, since it includes the generator's pauses, and leaders move away from slow stores.

## Every run

Steal is the share of CPU time that other tenants took during the burst. No run with a report had a wrong, lost or changed result, or a start on a replaced version.

| Hosts | Commit | Pair | The tail's p99 start | First try, % | Decisions over 50 ms | Deploy acknowledged, s | Steal, %: median and worst host; worst store; worst gateway | Bare path over 50 ms, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 224 | 56da41de, deploy from -7.5 s | 80 / 414 | 101 | 96.6 | 47 | -0.2 | 6, 44; 29; 24 | |
| | ebdd70f1, likewise | 88 / 2,634 | 126 | 97.3 | 100 | 8.5 | 4, 42; 7; 20 | |
| 224, other machines, in this order | **b5bb9350** | **88 / 237** | 223 | 99.53 | 13 | 8.2 | 9, 45; 19; 26 | 0.07 |
| | ebdd70f1 | 479 / 22,607 | 12,246 | 95.4 | 45 | 14.6 | 11, 54; 29; 22 | 0.53 |
| | **b5bb9350** | **69 / 214** | 78 | 99.82 | 21 | 9.2 | 4, 18; 12; 20 | 0.47 |
| | ebdd70f1 | 493 / 37,273 | 10,219 | 99.75 | 6 | 27.2 | 15, 55; 13; 17 | 0.27 |
| | **b5bb9350** | **72 / 219** | 105 | 99.98 | 5 | 9.6 | 4, 35; 19; 15 | 1.07 |
| | ebdd70f1 | Not finished after 100 s | | | | | | 0.27 |
| 2,000 | 56da41de | Not finished after 100 s | | | | | 11, 57; 37; 50 | 11.2 |
| 2,000, other machines | **1e128653** | **114 / 458** | 422 | 98.3 | 276 | 11.7 | 13, 65; 50; 18 | 5.8 |
| The same, 62 s after all nodes were restarted with their disks | **1e128653** | **247 / 2,695** | 7,168 | 98.4 | 96 | 20.8 | 15, 68; 50; 15 | 10.4 |
| Once more | **1e128653** | **101 / 381** | 1,046 | 89.1 | 4,504 | 19.3 | 18, 67; 56; 48 | 13.1 |

In the second of those, the Go lookups had a p99 start of 374 ms. ebdd70f1 did not run on 2,000 hosts: such a run costs over 100 core-hours, and one that collapses has no report. No run at that size had a fleet that had finished storing ahead.
I lost the reports of three runs of ed0a6116 by returning their machines too early. By the nodes' counters, its sale had 19 responses of 503 on 224 hosts, and 40 on 672 hosts of the same machines.

## The collapse

Placement by CPU load was the suspect, and [in simulation it collapses nothing by itself](placement-in-the-sale.md). The profiles of 56da41de on 2,000 hosts showed another cause, which began before any load:

- **Every host connected to the whole fleet.** The sampled ones held 3,800 to 5,200 descriptors, and spent 43% of their CPU time in TLS handshakes. Requests that waited for the origin counted as stalled, so each host asked the origin itself, and was told to search the owners of all 32 cells.
- A store answered 940,000 such requests before the burst, beside 65,000 reads, and had sent 0.3 of its 8 GB. A host had stored 30 MB after 50 s.
- Schedulers spent half of their CPU time on plans, under their lock. One stopped answering, and 704 hosts had no session.
- So the sale began on cold hosts with faults of 0.5 to 1 s. Pages timed out, and the reruns faulted again.

The fixes are [a bound on peers](bounded-peers.md), [hedges](slow-owners.md), [placement and turns for storing ahead](placement-in-the-sale.md), [fewer installations](installing-once.md) and [the decision's path](slow-machines.md).
They were measured singly only in simulation or on one machine. On 2,000 hosts the sampled ones then held 560 to 1,300 descriptors.

## Where the time goes

The ninth's columns are the worst runs by overhead that have a report. Times are in ms.

| | A ninth: ebdd70f1 | A ninth: b5bb9350 | Whole: 56da41de | Whole: 1e128653, after scaling out | Limit |
| --- | --- | --- | --- | --- | --- |
| **Start**, p50 / p99 | 22 / 493 | 18 / 88 | No report | 18 / 114 | 6 |
| **Overhead**, p50 / p99 | 146 / 37,273 | 49 / 237 | | 62 / 458 | 13 for a lookup; 120 for Python's search |
| p99 overhead ÷ that search's limit | 310 | 2.0 | | 3.8 | |
| The bare path, p50 / p99 | 12 / 38 | 9 / 34 | 15 / 136 | 13 / 121 | |
| **One request**: the median; the mean of the 1% with the highest overhead | | | | | |
| Retries after a 503 | 0; 0 | 0; 2 | | 0; 11 | |
| Decision | 9; 11 | 12; 18 | | 11; 12 | |
| Opening and restore | 8; 82 | 5; 73 | | 4; 29 | |
| Work, with its faults | 87; **40,092** | 4; **175** | | 5; **346** | |
| Waking up after the hold | 14; 17 | 7; 2 | | 14; 6 | |
| Result: commit and return | 15; 50 | 8; 9 | | 16; **292** | |
| Remote faults for each start | 60 | 0.3 | | 0.4 | 0 |
| **Hosts** that got a start | 178 | 99 | | 733 | |
| In s from the burst's beginning, half; 90%; the last: first start | 1.6; 9.8; 14.9 | 0.6; 11.5; 13.9 | | 1.8; 6.3; 13.7 | |
| First work done | 5.9; 19.8; 62.4 | 0.7; 11.6; 13.9 | | 1.9; 6.4; 13.7 | |
| Last work with a major fault | 12.3; 25.3; 62.4 | 2.4; 6.6; 6.6, on 9 hosts | | 1.5; 5.1; 13.1, on 285 | |
| Last start | 8.0; 15.0; 21.9 | 14.5; 15.0; 15.0 | | 14.6; 15.0; 15.0 | 15 |
| **The median new machine**, %: in the lead-in; in the burst | | | | | |
| Computing, with the tunnel | 38; 52 | 15; 19 | 46; 53 | 49; 35 | |
| Of that, the node processes | 24; 34 | 8; 9 | 29; 32 | 27; 16 | |
| Waiting for the hypervisor | 16; 15 | 8; 9 | 12; 11 | 17; 13 | |
| Idle while a handler waits for a page | 0; 5 | 0; 0 | 0; 26 | 0; 0 | |
| Idle otherwise | 43; 26 | 77; 69 | 35; 8 | 29; 44 | |
| Sending, Mbit/s | 160; 256 | 81; 63 | 65; 72 | 350; 105 | |
| Disk busy | 0; 0 | 1; 1 | 0; 0 | 3; 1 | |
| The median store's CPU in the burst, % | 19 | 18 | 37 | 30 | |
| Hosts' CPU for each start; sent, GB | 857; 50 | 115; 7.4 | | 257; 150 | |
| **Why the last were last** | Waiting for pages | Python's searches on three hosts | Waiting for pages | Python's searches, and the results' commits | |

The limits are [counted as before](where-the-time-goes.md#how-the-limits-are-counted). A sixth of the invocations are Python's searches, so they set the p99. Their median work was 106 ms with no fault, which is measured and not derived.

## What stands in the way

| Miss | Obstacle | The measurement |
| --- | --- | --- |
| 50 ms, and 99.9% at first try | An acceptance is six messages in series, among machines that pause. A gateway that pauses still passes its health check, and the generator does not avoid it. | On the whole sale's machines, 6 to 13% of the bare path's datagrams took over 50 ms. The run with 4,504 late decisions had 38 and 48% steal on two of three gateways. |
| An overhead of 150 ms | Python's search takes 106 to 170 ms at the median, and twice that or more at p99. | On a ninth, the other five functions had 71 to 174 ms. |
| The long tail on 2,000 hosts | Its starts need chunks while the lead-in installs the sale's versions on 700 hosts. I did not trace why a restart makes that worse. | The slowest were sent 2 to 9 s before the burst, when machines were 40 to 50% busy, and waited in their restore with 76 to 122 major faults. A remote fault took 45 to 88 ms and 2.7 to 4 hops. |
| 2.7 s after a restart | The sets' fills had not ended when the burst began. | 212 of the 399 slowest were sent in its first second, and the 399 had 344 major faults each. A fill took 5 s on average. |
| A deploy within the burst | It waits for four fifths of its set to install the version. I did not divide its time. | 15 s after scaling out, and 22 to 24 s after the restarts; 11 to 13 s on a ninth. |
| Hosts' CPU time | A MB still costs [32 ms](installing-once.md), and ten hosts of a machine each have their own copy. | Nodes used 4,700 s before the burst, of 12,700 s in all. |

## Cold searches

`burst bench cold --search` ran on 100 two-core machines with one host of 253 slots each, and the ninth's other nodes. Each run had a new cluster and seed. They ran in this order, and no answer was wrong or lost.

| Commit | Pair | Median start | First try, % | Refused for good | Steal, %: median and worst host; worst store; worst gateway | The median host: computing; idle, % | Remote faults for each start | Sent, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **26a2a33b** | 4,115 / 28,337 | 228 | 93.8 | 0 | 11, 34; 13; 48 | 86; 3 | 16 | 21 |
| ebdd70f1 | 2,165 / 34,455 | 98 | 94.7 | 27 | 9, 36; 12; 44 | 79; 8 | 44 | 17 |
| **26a2a33b** | 1,927 / 32,162 | 174 | 94.6 | 49 | 11, 41; 28; 39 | 84; 4 | 18 | 25 |
| ebdd70f1 | 4,498 / 47,049 | 83 | 93.2 | 9 | 9, 59; 27; 12 | 78; 10 | 45 | 21 |
| **26a2a33b** | 1,753 / 28,493 | 152 | 92.1 | 0 | 11, 52; 50; 57 | 83; 5 | 17 | 20 |
| ebdd70f1 | 855 / 28,542 | 80 | 88.4 | 0 | 9, 64; 21; 57 | 79; 8 | 38 | 15 |

**Hosts are out of CPU time, so each needs less to do.** The searches alone take about half of a host's two cores, and a version costs it about 3.4 s of CPU time more.
In the third row's run, hosts opened 2.5 versions each: once all hosts of a set are behind, starts spill to the other sets' hosts, which then fill a second and third version. The median host finished its first search after 7 s, where the limit is 1.1.
One version for each host would need a rule that queues starts behind their own set instead, or refuses them, which the design forbids for a cold version. I did not separate what doubled the median: placement, the hedges or the hosts' changes.

With four hosts pinned to two cores each on 28 eight-core machines, 56da41de gave 823 / 25,079. On other such machines, ed0a6116 had p99 starts of 1.3 to 2.3 s for the three functions, against 0.5 to 0.9.

## On one machine

64 hosts shared 16 cores and one disk of an otherwise idle 32-core AMD EPYC virtual machine, with lookups only. No answer was wrong or lost.

```sh
taskset -c 0-15 burst bench onsale --hosts 64 --slots 64 --starts 1280 --running 8 --versions 12 --large-versions 3 \
  --tail-rate 6 --link-mbit 140 --node-flag=--cache-size=400MB --ignore-timing --functions inventory,loyalty,cards
```

| Commit | The deploy begins, s | Pairs | First try, % | Responses of 503, of 1,510 with the lead-in and the tail |
| --- | --- | --- | --- | --- |
| ebdd70f1 | 1.5 | 1,487 / 1,659; 2,383 / 2,409; 1,647 / 1,680 | 76; 73; 69 | 360; 410; 433 |
| 26a2a33b, alternating with that | -7.5 | 98 / 355; 47 / 75; 120 / 173 | 100; 100; 99.92 | 15; 33; 15 |
| fc021a62 with `--deploy-at 0.1`, on another such machine | 1.5 | 254 / 339; 97 / 181; 57 / 104 | 98.6; 97.7; 100 | 37; 63; 14 |

Each commit ran its own generator, and I had overlooked that their deploys begin at different times. The last row has the release's load, but did not alternate with it.
The worst runs meet an overhead of 500 ms, and miss a start of 100 ms, and in the last row 99.9%. The nodes use 260 to 300 ms of CPU time for each invocation at either commit, and [their fills saturate the cores](installing-once.md) that the stores need too.
With searches, earlier commits of this work had p99 starts of seconds there, and that load was not repeated.
