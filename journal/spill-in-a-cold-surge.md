# Spill in a cold surge

## Question

In [`cold --search` on 100 hosts](sale-after-scaling-out.md#cold-searches), hosts opened 2.5 versions each, and the median start was twice that of ebdd70f1. Which rule sends a start to a host without its version, and does removing that shorten the starts?
Twelve hosts on one machine do not show it: they open 13 to 17 versions in all.

## Answer

**The limit on CPU queues causes the spill.** It excludes a host outright, so the price of a second version never enters. A host whose runs still wait for pages has a short queue, and gets what the others have refused. The simulation reports no CPU queue, which is why it had 105 fills.

A saturated host now begins no fill outside the plan for a search that runs elsewhere. That leaves 200 fills of 300, an eighth less CPU time in hosts, and fewer refusals. **The starts are no shorter**, so I was wrong that the spill makes them late.

## Runs

100 two-core AMD EPYC virtual machines had one host of 253 slots each, beside 3 stores with four cores, and 2 gateways with a scheduler and the generator with eight. Each run had a new cluster and seed, and they ran in this order. No answer was wrong or lost.
A pair is p99 start / p99 overhead in ms. Steal is that of the median and the worst host, the worst store and the worst gateway. One store lost half of its CPU time in most cold runs.

| `cold --search` | Pair | Median start | First try, % | 429s | Fills | Hosts' CPU for each start, ms | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B: a saturated host opens no version outside its sets | 2,716 / 25,237 | 183 | 93.2 | 808 | 184 | 45 | 9, 44; 48; 31 |
| A: for a version that is not open, awaiting runs count in the queue | 2,297 / 26,665 | 188 | 91.9 | 835 | 233 | 49 | 11, 56; 50; 20 |
| Before | 1,677 / 26,404 | 158 | 97.9 | 145 | 248 | 49 | 10, 48; 47; 7 |
| B | 1,289 / 23,307 | 131 | 98.2 | 24 | 188 | 39 | 7, 36; 39; 3 |
| C: no CPU limit at all | 1,807 / 21,813 | 147 | 99.3 | 0 | 198 | 40 | 7, 40; 38; 2 |
| D: awaiting runs count on every host once one is full | Not finished after 88 s; not traced | | | | | | 11, 49; 46; 3 |
| Before | 1,576 / 39,299 | 141 | 96.8 | 601 | 303 | 52 | 10, 53; 55; 8 |
| **B, only for versions that need a fill** | 2,132 / 31,521 | 135 | 97.2 | 412 | 202 | 43 | 8, 53; 50; 8 |
| Before | 1,356 / 24,606 | 120 | 97.2 | 439 | 287 | 47 | 9, 55; 53; 1 |
| **That** | 1,348 / 20,773 | 122 | 99.1 | 52 | 205 | 41 | 7, 54; 49; 5 |
| Before | 1,612 / 19,785 | 150 | 94.0 | 1,028 | 318 | 49 | 10, 50; 51; 4 |
| **That** | 1,410 / 20,340 | 126 | 99.9 | 4 | 201 | 39 | 8, 55; 6; 1 |

The first two runs on those machines, of "before" and of A, had not finished when my script ended them after 55 s. The rule is limited to versions that need a fill, so that a lookup can still use any host of a busy fleet.

| With 200 sandboxes running, or lookups | Pairs | First try, % | Steal of the median; the worst host, % |
| --- | --- | --- | --- |
| `burst --search`, before | 129 / 1,049; 639 / 6,212; 206 / 2,060 | 99.93; 99.87; 100 | 1 to 3; 37 to 50 |
| Afterwards, alternating with that | 186 / 3,451; 156 / 1,468; 195 / 2,011 | 99.32; 100; 99.97 | 1 to 2; 36 to 43 |
| `cold`, afterwards | 263 / 2,367; 288 / 2,451; 214 / 2,123 | 99.84; 99.50; 99.53 | 4 to 5; 32 to 53 |
| `burst`, afterwards | 26 / 49; 24 / 53; 50 / 85 | 100 | 2; 26 to 29 |

## What stands in the way

| Miss | Measurement |
| --- | --- |
| The median start | The median host is idle for a sixth of the first 15 s. A start takes 100 ms from its restore to its handler, behind the runnable searches. ebdd70f1's fills took three times as long, so its searches waited for pages and left the CPUs to starts, and its results came later. That explanation is inferred from the stages' times. |
| The p99 start | In the run that I read, 139 of the 200 slowest were on two hosts, 5.5 to 7.5 s into the load, with restores of 2 s. Their runs probably still waited for pages, so they had the only short queues. Counting those runs (D) did not finish. |
| Refusing instead | The searches and one fill for each host need about 1,600 s of CPU time, by estimate, and the fleet has about 1,800 in the 10 s. A refused request's retries count in its start. |

`TestColdSearchesStartWithinThePromise` shows the miss in simulation. The model meets the promise for cold lookups on shared machines, with 230 to 287 ms, so it cannot show theirs.

## After the changes to admission and memory

On one machine, a small sale seemed to lose first tries between 73d9dd83 and later commits, but its stores share the hosts' cores. Does it on separate machines?

**No loss is shown, and a small one is not excluded.** The same layout ran on other machines, alternating. The sale is `onsale --starts 4480 --running 22 --versions 24 --large-versions 3 --tail-rate 22 --deploy-at -0.2` on a new cluster, whose deploys ended about 30 s before the burst.

| Load | Commit | Pairs | First try, % | Mean commit, ms | Steal of the median store; the worst gateway, % |
| --- | --- | --- | --- | --- | --- |
| `burst` | 73d9dd83 | 37 / 68; 41 / 85; 35 / 78 | 100; 99.65; 99.74 | 5.4; 4.9; 4.4 | 2, 10, 2; 16, 10, 10 |
| | 332bcbf3 | 68 / 94; 50 / 74; 34 / 56 | 98.83; 99.30; 99.86 | 6.6; 8.4; 4.9 | 10, 16, 12; 21, 19, 14 |
| The sale | 73d9dd83 | 57 / 212; 47 / 196; 54 / 202 | 99.96; 100; 100 | 7.6; 3.4; 3.6 | 20, 4, 3; 3, 5, 2 |
| | 332bcbf3 | 58 / 211; no run; 48 / 196 | 99.98; 99.87 | 4.8; 4.1 | 8, 7; 2, 1 |

The slower commits go with the stores' stolen time, whichever commit ran. The stores' CPU time for each start in `burst` was 2.24 to 2.35 ms before, and 2.25 to 2.50 afterwards, with the copies of keys.
Before the missing run, my script ended the deploys after 58 s with one of 24 unfinished. The other five took 29 to 41 s. I did not trace that.
