# Searches from empty caches

## Problem

`burst bench cold --search --hosts 12 --starts 2400 --host-cores 2 --control-cores 6` broke promise 5, with a p99 start of about 400 ms and an overhead of 4 to 6 s. **It still does.**
A pair is p99 start / p99 overhead in ms. The machines are AMD EPYC virtual machines.

## Where the time goes

Openings are not the cause: the starts of the first 500 ms took at most about 130 ms in quiet runs. The late ones are those from 1 to 5 s, when 20 to 40 handlers that had waited for the version are runnable at once,
and those that go to another function's host after the crash.

This is `perf record` of one two-core host at `ebdd70f1`, for the first 5 s of 100 starts, on a busy machine. Cells are CPU ms, from one run each. The two cores have 10,000.

| | `catalog`, 50 MB | `reviews`, 125 MB | `trades`, 129 MB | Limit |
| --- | --- | --- | --- | --- |
| Receiving and storing | 290 | 650 | 570 | 2.8 for each MB |
| Faults through FUSE | 330 | 390 | 290 | 0 |
| Decompressing twice, the page cache, and feeding the installer | 1,400 | 2,010 | 1,610 | One decompression: 290 to 550 |
| Writing huge pages | 770 | 760 | 630 | About 80, if the hypervisor has provided the memory |
| The rest of the node | 580 | 760 | 710 | |
| Sandboxes | 5,480 | 2,420 | 2,970 | 100 times the median handler with the version resident: 4,700; 1,200; 1,600 |
| Of that, the kernel's page faults | 4,520 | 870 | 1,680 | |

So storing, which extents would shorten, is under a tenth. The largest part that delivery controls was the installation, and the largest of all is the handlers' own page faults.
The limit for the first result is the recognition (256 faults, 0.3 to 0.9 s), the link (0.4 to 1.2 s) and the handler. That is 1.5 to 2 s for the larger two on 12 hosts, **so the goal of 1.5 s is at or below it.**

## Decompressing once

A version with sandboxes goes to the page cache and is then extracted. The extraction read and decompressed every chunk again.

| Option | Installation without the huge pages, CPU ms | Verdict |
| --- | --- | --- |
| Before | `catalog` 1,400; `reviews` 2,010; `trades` 1,610 | |
| One pass that writes both | `catalog` 660; `trades` 1,050 | Rejected. Ranges come in the order of their rank, so all huge pages are allocated first. The page cache was complete 0.5 to 1 s later, and `catalog` had 94 faults for each start instead of 27. |
| **Copying from the page cache** | `catalog` 900; `reviews` 1,360 | Chosen. An evicted page is read through FUSE again, so it is verified. |

## The bulk window under jitter

On [100 machines](where-the-time-goes.md), hosts received 20 to 50 Mbit/s and the median fill ended after 19 s. The window keeps the mean delay under 6 ms, and the tunnel of a busy machine adds more than that whatever the
window is. It shrank to messages of two chunks, which cost as much CPU time as faults. These are **simulated** shares of a 1 Gbit/s link in the second and third second, as means of 20 seeds:

| Mean jitter, ms | 0 | 5 | 10 | 15 | 25 | Queue without jitter |
| --- | --- | --- | --- | --- | --- | --- |
| Before, and still for fills on a host with work | 1.00 | 0.43 | 0.02 | 0.01 | 0.01 | 3 ms |
| The mean may reach 24 ms | 1.00 | 0.75 | 0.41 | 0.15 | 0.01 | 4 ms |
| 36 ms, and a third of the samples' spread is discounted | 1.00 | 0.81 | 0.56 | 0.39 | 0.16 | 5 ms, but 13 on some paths |
| **That, but the discount only prevents shrinking** | 1.00 | 0.80 | 0.52 | 0.32 | 0.03 | 4 ms; under 9 on 100,000 paths |

The third row ran on the 100 machines, with the next change and the priority below. The median fill ended after 8 s, and the tail was no better. The last row ran only in the sale, without a comparison.

- **Slow faults count up to four times** towards a fill, since 256 of 20 ms are 5 s. Fills then began after about 1.5 s. Lookups did not reach the limit, and [a lower one](where-the-time-goes.md#changes-that-ran-on-these-machines) harms them.
- **Idle hosts discount jitter for fills too**, and storing ahead waits for the slowest owner after 8,192 chunks instead of 2,048. A build that did so on all hosts gave `fresh` 82 / 204, against 72 / 538, 88 / 358 and 119 / 689.
  On hosts with work it let the queue of a slow link reach 22 ms in simulation. None of these was measured alone.
- **A server with many waiting readers has a larger window.** It counts bytes until a reader acknowledges them, so with room for one message, each slow reader stopped [1,940 others](sale-with-searches.md#why-it-collapsed). The price is a queue of up to 2 MB
  from 144 waiting readers on: 16 ms at 1 Gbit/s, and 160 at 100 Mbit/s.

## A priority for starts, which was reverted

A start needs about 5 ms of CPU time in a dozen steps, and each waits for a time slice of every runnable handler. In `1d83e352` a copy on contended CPUs ran 15 nice steps above the others until 2 ms after it had read its event, and so did
the launchers. A Go runtime then still waited up to 340 ms between that read and its handler, so `247e6024` kept the priority for 3 ms more of CPU time.

It halves the p90 start, but not the p99, whose starts follow the crash. It was reverted because a handler could see the raised value, which an end-to-end test forbids. It also lost an early `nice()`, and outranked the host.
A weight in a CPU cgroup would be invisible, but replaces the autogroups. Lowering the priority of later handlers, so that the oldest finish first, gave 676 / 7,317 against 316 / 5,667 in the one quiet pair.

## Measurements

The command above, on an otherwise idle 32-core machine, in alternating runs with equal seeds. Every answer was right.

| | `ebdd70f1` | `1245c953` | That, with the priority |
| --- | --- | --- | --- |
| Pairs | 851 / 13,262; 414 / 8,498; 404 / 5,055 | 582 / 5,816; 473 / 4,989; 312 / 3,804 | 85 / 5,220; 540 / 5,928; 436 / 5,471 |
| p90 start, ms | 410; 103; 82 | 167; 90; 91 | 27; 46; 41 |
| Hosts' CPU for each start, ms | 52; 33; 23 | 26; 25; 21 | 23; 24; 26 |
| `cold`, lookups | 33 / 200 | 34 / 212 | |
| `cold --functions postcodes,baskets,vouchers` | 45 / 270 | 38 / 209 | |

The first run of `ebdd70f1` lost 49 s of CPU time to other tenants. Four other quiet runs of it gave 410 / 4,044, 447 / 5,806, 375 / 4,322 and 290 / 2,851, and two with the first priority 316 / 5,667 and 190 / 2,875.
**So no gain in either p99 is shown on one machine.**

The first run on each of three new machines was far worse: 2,231 / 21,302 for `ebdd70f1`, and 3,633 / 20,013 and 4,265 / 19,055 afterwards, with under half accepted at first try. There the hypervisor must provide each page,
and a `catalog` search copies 45 MB.

**A function of 2 GB.** One two-core host with one store ran ten searches of `trades --state-mb 2000` in 8 s, on a busy machine. The slowest took 1.01, 1.10 and 0.65 times the link's time for the version (5.0 s) at `a75fbab4`, and 1.46 and 1.07
times at `247e6024`. A search can end before the fill, whose time I did not record. On 21 separate hosts with 100 searches, the fill took 2.2 times the link's time, and the slowest search 3.9 times.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| The handlers | A resident `catalog` search takes 47 ms here and about 80 on the separate machines, mostly in copy on write, so 20 a second take 0.9 to 1.6 of two cores. A backlog of 25 then needs seconds. Replica sets divide the hosts by demand, not by CPU time. |
| Starts that spill | After the crash, 1 to 6 of 11 hosts ran a second version, and in every collapsed run nearly all ran three. Runs that wait for pages are not in a host's CPU queue, so it looks free. `TestSaturatedHostThatAwaitsAVersionOpensNoSecondOne` shows that. |
| The same in `burst --search` | With the crash, `68dca132` gave 92 / 3,987, 64 / 2,193 and 34 / 1,547. The worst were sent in the last 3 s, when a set's slots ran out. Before that, `catalog`'s own work had a p99 of about 200 ms. |
| Recognizing a search | 256 faults. Nothing earlier tells it from a lookup, except perhaps that its faults follow the pointers of one page in order. |

## Not built

- **Extents.** `BenchmarkFill` has 6.9 to 7.3 ms for each MB from owners and 9.5 to 10 through them, for both ends on a busy machine. The goal of 5 is missed.
- **Fetching what a faulted page points to.** In the first seconds of a cold surge the separate hosts are 70 to 85% busy, and each further chunk is a message to another owner. It needs a run on many machines.
- **Routing around slow owners.** Every fill needs every owner of its cell, and single hosts lost 50 to 70% of their time to other tenants. This is the first thing to build for large fleets.
- **Holding faults while a fill runs.** It would free about a third of a node's time, but a held fault keeps its page locked against the installer, and lookups would wait for the whole fill.
