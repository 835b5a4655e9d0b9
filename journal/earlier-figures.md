# Figures of earlier releases

These tables were [the manual's](../docs/performance.md) until later runs replaced them, or until the code that they measured had changed. "Before" is `2f3ee6b`, run alternately, and "30 (36)" is the median of three runs and the worst.
A commit that is named here and is not in the history was folded into `a4a0ace`. Separate machines were AMD EPYC virtual machines whose speeds differed by up to 2x, with a software tunnel of 2 to 4 ms and links capped at 1 Gbit/s.

## A surge on 100 hosts

`bbd118e` on 100 two-core machines with one host of 253 slots each, and 8-core machines for 3 stores, 2 gateways with a scheduler each,
and the generator. Each run has 20,000 starts in 10 s and a host crash. `burst` and `silent` ran once at this commit; their three earlier
runs, and "before", are in [the journal](surges-on-separate-machines.md).

```sh
burst bench burst --kill-command 'curl -X POST -H "Authorization: Bearer $BURST_TOKEN" $BURST_NODE_URL/faults/crash; true'
```

| | `burst` | `--lead-in 4s` | `silent` | `cold` |
| --- | --- | --- | --- | --- |
| **Start p99, ms** | **29** | **33 (35)** | **45** | **160 (254)** |
| Before | 32 (38) | 34 (46) | 332 (601) | 266 (306) |
| Goal | 50 | 50 | 75 | 150, missed |
| **Overhead p99, ms** | **65** | **65 (69)** | **115** | **1,716 (1,841)** |
| Before | 63 (64) | 81 (105) | 2,661 (4,155) | 2,268 (2,664) |
| Goal | 100 | 100 | 200 | 1,000, missed |
| Start p50, ms; the bound is 7 | 13 | 13 (16) | 16 | 17 (21) |
| At first try, %; goal 99.9 | 100 | 99.94 (99.77) | 100 | 99.91 (99.59) |
| Longest rerun delay, ms; goal 300 | 130 | 130 at worst | 145 | 280 (286) |
| Chunks on the hosts' disks, GB | 12 | 12 | 32 | 11 (12) |
| `inventory`, start / overhead | 22 / 43 | 28 (29) / 47 (55) | 42 / 124 | 127 (220) / 1,240 (1,918) |
| `loyalty` | 32 / 77 | 29 (31) / 67 (68) | 39 / 112 | 218 (286) / 1,951 (1,955) |
| `cards` | 31 / 59 | 36 (42) / 67 (81) | 50 / 115 | 178 (250) / 1,012 (1,086) |

No decision took over 50 ms, origin reads were at most 1.00x, and no request got 429: each first try that was not accepted got 503, an unknown outcome. The worst `cold` run was the first on its machines.
`cold`'s overhead is the first invocations' [170 to 250 faults in series](cold-opening.md#what-limits-the-overhead), each of up to three round trips.

Two further single runs, as p99 start / p99 overhead: `cold --functions postcodes,baskets,vouchers`, to which nothing was tuned, gave 168 / 2,107 ms. `silent --versions 20 --large-versions 17`
with `--cache-size 500MB`, which leaves each version room on about a fifth of the hosts, gave 95 / 542 ms.

## 20 sandboxes on a host

| Start p99 / overhead p99, ms | `burst` | `silent` | `cold` |
| --- | --- | --- | --- |
| `0cbbc52`, 504 hosts on 63 eight-core machines, `--starts 10000`, one run | 32 / 115 | 63 / 180 | 380 / 1,444 |
| `5320e53`, 100 hosts on 50 two-core machines, `--starts 2000`, two runs | | | 208 / 1,238 and 141 / 1,187 |

`cold` has not run on 500 hosts since the first row, where it broke promise 5.

## The sale on 2,000 hosts

`burst bench onsale` at `f321645`, with 6,000 versions: 244 eight-core machines for the hosts, 5 stores, 2 gateways and 4 schedulers. The flags are the defaults but for
`--cache-size 1700MB`. **The 8 or 9 hosts of a machine share 1.1 Gbit/s.** These are all the runs; [the journal](onsale.md) has the details.

| | A host killed | A host killed | A machine loses power | Goal |
| --- | --- | --- | --- | --- |
| Start p50 / p99, ms | 17 / 83 | 17 / 56 | 16 / 66 | 50, missed |
| Overhead p99, ms | 197 | 133 | 130 | 150, missed |
| The long tail's start p99, ms | 203 | 149 | 154 | 150, missed |
| At first try, % | 97.5 | 98.4 | 96.7 | 99.9, missed |
| Decisions over 50 ms, of 47,000 | 9 | 54 | 15 | **0: breaks promise 1**, by up to 13 ms |
| Sent, GB | 217 | 279 | 286 | 600 |
| Reruns; the longest delay | 0 | 0 | 126; 2.98 s | 3 s |

40,000 sandboxes were alive in each run, and origin reads were 1.53x. Without the invocations that got a 503, p99 start was 43 to 50 ms; the cause of those is not established.
The load was uneven: 110 hosts ran half of the first run's. **Simulated** with commit times and links fitted to these runs, and no CPU time for stores and schedulers, 20,000 hosts start 400,000 sandboxes at
a p99 of 58 ms, with an overhead of 109.

## Rate

8-core machines: 3 stores, 2 gateways with a scheduler each, and 10 or 18 hosts. The command is `burst bench sustained --reuse --state-mb 4 --starts N`, which begins with no sandbox.

| Offered a second | Commit; runs | At first try, % | Start p50; p99, ms | CPU ms each: stores; gateways and schedulers; host |
| --- | --- | --- | --- | --- |
| 10,000, before | `2f3ee6b`; 3 | 81 (70) | 41 (46); 100 (109) | 1.00; 0.63; 2.18 |
| 10,000 | `3b0a36a`; 3 of 10 s | 99.91 (98.72) | 15 (20); 82 (132) | 0.47; 0.29; 0.78 |
| 25,000 | `3b0a36a`; 2 of 60 s | 99.80, 99.61 | 15; 34, 48 | 0.29; 0.17; 0.55 |
| 10,000 restores | `5c6477c`; 1 | 99.95 | 15; 55 | 0.51; 0.38; 2.18 |
| 50,000, with 6 stores and 4 gateways | `5c6477c`; 1 | 97.6 | 21; 188 | 0.29; 0.19; 0.56 |

The goals of 100,000 calls and 30,000 restores a second are not shown: the generators saturated at 80,000, and 144 host cores restored 12,000 a second.

**Overload** is `burst bench rate-overload --functions inventory,cards --capacity N`: three times that rate, with each 429 or 503 repeated once, at once.

| Stores and gateways | Decided in 50 ms at the client, %; goal 99.9 | Goodput, %; 90 | A second function's first try, %; 99 |
| --- | --- | --- | --- |
| 4 cores, 10,000; `34f5976`, three runs of 60 s | 99.91 (99.91) | 170 (155) | 97.0 (96.3) |
| The same with a store killed | 99.88 (99.68) | 122 (117) | 91.3 (88.0) |
| 8 cores, 25,000, a store killed; `3b0a36a`, one run of 25 s | 72.7 | 89 | 70 |

With 4 cores no node used over 506 MB, and service was normal a second afterwards. **The last two rows break promise 1.** With 8 cores and no fault, an earlier variant decided 89% in time, while the gateway's own p99 was
under 35 ms. So that wait is outside the gateway, [probably in the machines' tunnel](gateway-window.md).

## On one machine

These are three alternating runs on an idle 32-core machine. Against the baseline, `1d309c2` ran `burst bench burst --functions seat-hold,payment --warmup --hosts 8 --starts 3500 --duration 4s`, each commit with its own generator and lead-in.
Its p99 start was 28 (41) ms against 92 (2,427), and its p99 overhead 32 (65) against 290 (2,438).

Against the last release, `burst` and `cold` ran with `--hosts 12 --starts 2400 --host-cores 2 --control-cores 6 --ignore-timing`. Every invocation was accepted at its first try, and origin reads were at most 0.99x.

| | `burst`: `ebb07d6` | `315b97f` | `cold`: `ebb07d6` | `315b97f` |
| --- | --- | --- | --- | --- |
| Start p99, ms | 16 (18) | 14 (46) | 41 (51) | 45 (47) |
| Overhead p99, ms | 35 (47) | 56 (78) | 186 (230) | 197 (204) |
| CPU in nodes for each start, ms | 38 (38) | 40 (42) | 37 (39) | 39 (39) |

`burst bench rate-overload --duration 30s --capacity N` puts all stores, gateways and schedulers on two cores of that machine. The table has three alternating runs each.

| Offered a second, before retries | Decided in 50 ms at the client, %: `18cb0f2` | `21284de` | Second function accepted, %: `18cb0f2` | `21284de` |
| --- | --- | --- | --- | --- |
| 1,500 | 100, 100, 100 | 100, 100, 100 | 98, 99.7, 100 | 95, 98, 98 |
| 3,000 | 99.8, 100, 99.9 | 95.5, 98.8, 96.3 | 95, 98, 97 | 67, 88, 72 |
| 6,000 | 99.7, 99.7, 99.9 | 25, 27, 41 | 98, 98, 97 | 15, 16, 23 |

So the promise holds there up to about 1,500 a second, where the gateways counted one late decision, of 53 ms, in 136,000 invocations. At 6,000, over 99% of the late ones
are in the overload's first 300 ms, while the gateways [lower their limit](bugs/late-decisions-under-overload.md).

For ordinary traffic, `b710dcf` ran against the first release, `5f5ce0b`: six clusters of four hosts at once, on separate cores and one disk.

| Profile | Start p99 / overhead p99, ms | `5f5ce0b` | kB for each call | `5f5ce0b` |
| --- | --- | --- | --- | --- |
| `compute` | 76 (120) / 257 (383) | 23 / 1,345 | 35 | 91 |
| `compute --host-cores 1,1,2,2` | 94 (116) / 260 (265) | 20 / 1,221 | 31 | 65 |
| `steady` | 10 (10) / 25 (26) | 25 / 61 | 6 | 48 |
| `periodic` | 10 (14) / 58 (68) | 37 / 137 | 128 | 514 |
| `redeploy` | 75 (121) / 360 (444) | 28 / 357 | 1,856 | 1,205 |
| `replace` | 82 (122) / 189 (234) | 17 / 91 | 886 | 412 |

Every median is lower than `5f5ce0b`'s, and origin reads were 1.0x. Where p99 start is higher, 2 to 3% of first tries got 503, probably because storing ahead saturated the stores' disk.
Storing a version ahead costs each host its bytes once, and 15 ms of CPU for each MB. Extrapolated to 100 deploys of 110 MB a day, that is 11 GB and 0.2% of two cores.

## Later runs on 100 hosts

`851b96fb` on 100 two-core machines with one host of 253 slots each, and 8-core machines for 3 stores, 2 gateways with a scheduler each, and the generator. Each run has 20,000 starts in 10 s and a host crash. These are all its runs.

```sh
burst bench burst --kill-command 'curl -X POST -H "Authorization: Bearer $BURST_TOKEN" $BURST_NODE_URL/faults/crash; true'
```

| Profile | Lookups | `315b97f` | Searches (`--search`) | Goal |
| --- | --- | --- | --- | --- |
| `burst` | 29 / 60; 88 / 345; 40 / 69 | 62 / 92; 68 / 107; 62 / 92 | 330 / 19,413; 393 / 21,300 | 50 / 100 |
| `silent` | 41 / 82 | | | 75 / 200 |
| `fresh` | 72 / 538; 88 / 358; 119 / 689 | | 226 / 4,429; 599 / 17,575; 81 / 521 | 50 / 150 |
| `cold` | 197 / 1,511; 297 / 3,060; 401 / 3,048; 287 / 3,769 | 393 / 1,286; 158 / 1,964; 695 / 4,689 | 3,241 / 39,407; 1,659 / 35,309; 3,733 / 31,007 | 150 / 700, or 1,500 |
| `fresh`, with the faster storing ahead of `051fe79b` | 82 / 204 | | | |
| `cold`, with that and the earlier fills of `5114824c` | 136 / 1,088; 133 / 1,798 | | | |
| `cold` at `26a2a33b`, with 3 generators on one machine | | | 4,115 / 28,337; 1,927 / 32,162; 1,753 / 28,493 | |
| `ebdd70f1`, alternating with that | | | 2,165 / 34,455; 4,498 / 47,049; 855 / 28,542 | |

The median start of those cold searches was 152 to 228 ms, against the release's 80 to 98, and 88 to 95% were accepted at first try. The two rows before them ran on prototypes of their commits. Only `silent` met its latency goals, in its one run. **Every start above 300 ms breaks promise 5.** Searches at this rate need most of a host's two cores, so a backlog drains slowly.
At `851b96fb`, between 94 and 100% were accepted at first try, and 14 of the 21 runs had decisions of 50 to 132 ms, which **breaks promise 1**; `315b97f` had them too. Nothing was lost, origin reads were at most 1.00x, and reruns began within 480 ms.
A function of 2 GB took 10.6 s to fill, against its link time of 4.8 s. On 24 hosts, a later change of placement, `7d3bc7b5`, cut the worst p99 overhead of `burst --search` from 23 to 14 s.

## Later surges on one machine

These ran alternately on an idle 32-core machine. `burst` and `cold` had `--hosts 12 --starts 2400 --host-cores 2 --control-cores 6 --ignore-timing`. Every invocation was accepted at its first try, and origin reads were at most 0.99x.

| | `burst`: `ebb07d6` | `315b97f` | `cold`: `ebb07d6` | `315b97f` |
| --- | --- | --- | --- | --- |
| Start p99, ms | 16 (18) | 14 (46) | 41 (51) | 45 (47) |
| Overhead p99, ms | 35 (47) | 56 (78) | 186 (230) | 197 (204) |
| CPU in nodes for each start, ms | 38 (38) | 40 (42) | 37 (39) | 39 (39) |

**Searches** read 1,000 to 10,000 scattered records of about 300 MB. With `--search` and the same flags:

| Profile | Commit | Runs | Goal |
| --- | --- | --- | --- |
| `cold` | `1245c953` | 582 / 5,816; 473 / 4,989; 312 / 3,804 | 150 / 1,500, missed: **breaks promise 5** |
| `burst --running 24` | `68dca132` | 92 / 3,987; 64 / 2,193; 34 / 1,547 | 50 / 100, missed |
| `fresh`, with half of the hosts, half the duration and no crash | `a75fbab4` | 13 / 69; 14 / 76; 13 / 70. After another load, on another machine: 35 / 428; 26 / 348; 19 / 209 | 50 / 150, missed there |

The machine's memory had been written once before. As the first run on untouched memory, `cold` gave 4,265 / 19,055. Storing a MB costs 7 to 10 ms of CPU; the goal is 5. [The journal](cold-searches.md) has the profiles.

## The checkout

`burst bench checkout --cores 0-15 --only cluster`, at 400 orders a second, on 32-core AMD EPYC virtual machines that ran nothing else. Three alternating runs of a75fbab4 and ebdd70f1 gave:

| 400 orders a second | `a75fbab4` | `ebdd70f1` | `315b97f` | Goal |
| --- | --- | --- | --- | --- |
| Goodput | 387 (385) | 383 (379) | 23 (22) | 400, missed |
| Refused, % | 3.2 (3.7) | 4.2 (5.4) | 69 (74) | |
| Overhead p50, ms | 54 (55) | 60 (64) | 4,022 (13,483) | |
| **Overhead p99, ms** | **296 (339)** | 390 (464) | 14,748 (16,903) | 100, missed |
| That of the tenth second | 104 (134) | 112 (151) | 5,027 (5,515) | |
| CPU for each order, ms | 30 (30) | 32 (33) | 172 (242) | 12, missed |

The best run of `ebdd70f1`, with 399 and 222 ms, beat all three of `a75fbab4`, so only the CPU time differs beyond the noise. The floor, in one run, had an overhead of 9 ms at p50 and 16 at p99, and used 7.9 ms, so the cluster uses 3.8 times its CPU.

The runs after the fixes follow in their order. Each had a new seed, all four functions were `full`, and no order had a wrong outcome. The second machine began with a pair that was declared a warm-up beforehand, and that the manual's medians leave out.

| Machine | Commit | Goodput | Overhead p50 / p99, ms | Ticket p50 / p99, ms | CPU for each order, ms | Runs in fresh sandboxes | Core-seconds lost to other tenants |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ebdd70f1 | 358 | 106 / 665 | 19 / 157 | 37.4 | 434 | 0.2 |
| 1 | 4623feaa | 386 | 87 / 296 | 25 / 769 | 33.8 | 522 | 0.2 |
| 1 | ebdd70f1 | 385 | 56 / 373 | 12 / 86 | 30.8 | 402 | 0.1 |
| 1 | 4623feaa | 386 | 79 / 377 | 23 / 717 | 33.6 | 682 | 0.1 |
| 1 | ebdd70f1 | 386 | 56 / 277 | 12 / 52 | 30.3 | 407 | 0.1 |
| 1 | 4623feaa | 378 | 63 / 492 | 18 / 920 | 32.2 | 700 | 0.3 |
| 1 | ebdd70f1 | 390 | 53 / 321 | 11 / 48 | 29.9 | 397 | 0.1 |
| 1 | 4623feaa | 386 | 49 / 341 | 14 / 416 | 29.0 | 503 | 0.1 |
| 2 | ebdd70f1 | 298 | 133 / 954 | 26 / 191 | 44.7 | 421 | 22 |
| 2 | 537c59da | 343 | 101 / 574 | 211 / 1,818 | 38.4 | 712 | 0.1 |
| 2 | ebdd70f1 | 316 | 205 / 867 | 42 / 463 | 39.9 | 469 | 24 |
| 2 | 537c59da | 338 | 197 / 703 | 644 / 1,703 | 41.8 | 760 | 8 |
| 2 | ebdd70f1 | 380 | 64 / 386 | 13 / 111 | 32.5 | 419 | 0.1 |
| 2 | 537c59da | 296 | 256 / 631 | 4,394 / 7,272 | 54.3 | 532 | 16 |
| 2 | ebdd70f1 | 282 | 172 / 754 | 32 / 210 | 45.9 | 398 | 16 |
| 2 | 537c59da | 389 | 75 / 363 | 21 / 511 | 32.1 | 556 | 0.1 |
| 2 | ebdd70f1 | 358 | 105 / 735 | 22 / 237 | 37.0 | 429 | 0.8 |
| 2 | 537c59da | 384 | 73 / 362 | 22 / 788 | 32.1 | 610 | 0.1 |
| 2 | ebdd70f1 | 387 | 63 / 343 | 13 / 118 | 31.8 | 402 | 0.1 |
| 2 | 537c59da | 379 | 59 / 368 | 17 / 608 | 31.4 | 484 | 0.1 |

Two figures differ in every pair: the ticket's p99, and the runs in fresh sandboxes, 484 to 760 against 397 to 469. The second may follow from the first, if tickets that have waited start together; I did not count them by function.
The gain in CPU time of a75fbab4 does not show in these runs.
