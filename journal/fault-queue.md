# Starts and fills ahead of the handlers that wait

## Problem

`cold --search` on 112 two-core hosts had a p99 start of 823 ms, and 1.6 to 3.8 s [before](where-the-time-goes.md). Handlers' faults take the CPU time of the fill that would end them. At its end dozens of them are runnable at once, and a start,
which is a dozen short steps, waits for each of their time slices at every step. **The promise of 300 ms is still missed.**

## Changes

**A queue for faults.** While a version's awaited fill runs and no CPU is free, a fault on a range that the fill has yet to install waits, if its invocation has made 32 loads. The oldest invocation goes first, one every 3 ms while a CPU is free and
one every 48 ms otherwise. The first invocation is exempt, because a lone search can end before the fill, and so is [one that is 5 s old](bugs/queued-faults-starved-on-a-slow-link.md).

[Holding faults was rejected before](cold-searches.md#not-built) because a held fault keeps its page locked, and because lookups would wait. So the installer skips a range with a queued fault, which installs it later, and a notifier's store releases the fault first.
Lookups wait only on a version on which a search has asked for a fill, and only on saturated CPUs. A rate limit on such faults was rejected by arithmetic: the installer would meet about 250 locked pages, for 40 ms each.

**A short time slice for starts.** From Linux 6.12 a thread can ask for a shorter slice, which makes it run sooner and gives it no larger share. A launcher has 0.1 ms, its sandboxes inherit that, and the host resets it 50 ms after the first event.
Unlike [the raised nice value that was reverted](cold-searches.md#a-priority-for-starts-which-was-reverted), no call of a function shows it. The reset reads a thread's nice value and writes it back, so a `nice()` in the microseconds between the two is lost.

**Launchers outrank their sandboxes** by 15 nice steps. On the 112 hosts, a build with the queue and an idle extraction had 70 starts on a host find no spare sandbox, against 5 before it. A launcher had the weight of one handler's thread.

## Measurements

A pair is p99 start / p99 overhead in ms. Every answer was right.

These ran on two two-core hosts of a busy Xeon virtual machine, with `cold --crash-at 0` and alternating builds. They are upper bounds.

| Load | Without | With | Change |
| --- | --- | --- | --- |
| `catalog`, 20 a second on each host | 146 / 2,677; 160 / 2,014; 54 / 1,283 | 54 / 1,699; 110 / 2,171; 53 / 1,182 | The queue and [installing once](installing-once.md) |
| Its faults for each start | 33; 24; 21 | 17; 14; 11 | |
| `reviews` | 176 / 1,711; 202 / 1,391; 113 / 1,469 | 148 / 1,769; 161 / 1,839; 231 / 1,711 | The same |
| `inventory`, a lookup | 47 / 218 | 42 / 250 | The same |
| `catalog`, 40 a second | 367 / 5,122; 226 / 3,497 | **122** / 3,883; **119** / 4,355 | The slice alone |
| Ten hosts beside 20 busy programs | 2,801; 2,669 | 2,771; 3,117 | The slice alone. It cannot help where the sandboxes' share is too small. |
| `trades`, 30 a second | 189 / 3,045; 361 / 4,725 | 190 / 2,613; 187 / 2,684 | The slice alone |
| The same | 188 / 3,208; 566 / 3,355 | The same two runs | The queue alone |

`cold --search --hosts 12 --starts 2400 --host-cores 2 --control-cores 6`, with its crash, ran on an otherwise idle 32-core AMD EPYC virtual machine, in alternating runs with equal seeds.

| | Without any of this | With all of it |
| --- | --- | --- |
| Pairs | 2,769 / 17,031, as the machine's first run; 329 / 5,249; 508 / 9,415 | 528 / 5,418; 613 / 6,399; 635 / 4,142 |
| Median start | 961; 13; 40 | 9; 24; 8 |
| Mean time until the event's delivery, once restored | 205; 21; 56 | 16; 26; 12 |
| Hosts' CPU for each start, ms | 79; 28; 43 | 29; 34; 25 |

**No gain in the p99 start is shown there, and it is worse than in the two quiet runs without.**

To separate the changes, four builds then ran at once on such a machine, each with three two-core hosts, two cores for the rest, and 27 starts a second on a host, without a crash. That overloads them, so up to 62% of first tries failed, and the retries are in these p99 starts.

| | Without | With all | Without the queue | With a short slice for 300 ms |
| --- | --- | --- | --- | --- |
| `trades`, the machine's first run | 2,646 | 1,914 | 2,097 | 1,642 |
| `trades` | 750; 1,004; 1,055 | **312; 450; 948** | 802; 819; 1,134 | 296; 967; 976 |
| Its p99 overhead | 3,146; 3,498; 3,961 | 4,469; 3,784; 3,327 | 2,993; 3,991; 7,253 | 3,733; 4,324; 4,939 |
| `catalog` | 1,124 | 1,234 | 1,248 | 995 |
| `reviews` | 659 | 405 | 367 | 426 |

All changes together won five of the six rounds. The queue won all four of `trades`, and can cost overhead. The longer short slice was not kept.

## What stands in the way

| Obstacle | Measurement |
| --- | --- |
| Go's runtime, between reading the event and calling the handler, while the backlog drains | 47 of the 48 slowest starts of the first two runs were `trades`, most of them sent from 1.5 to 4 s. Its p99 was about 700 ms, and 99% of all events were delivered within 256. |
| A stall of the spare sandboxes, in the third run | Restores took 29 ms on average instead of 2, and the slow starts were on four hosts at once. I suspect the machine's one cgroup lock. I guessed that an idle installer held it up by creating a thread, but a trace showed it creating none. |
| Sampling runnable handlers' threads, for their timeouts | 10 to 16% of the node's CPU time on the 112 hosts |
