# Fills yield

## Problem

A fill ran as fast as the link allowed, behind constants: a second's wait for the first invocation, a 640 kB window for 100 ms after
a fault, the scheduler's start delay. During a surge it made a remote fault take 23 ms instead of 4.6, and hosts with a quarter of a
core still filled. With no chunk on any host, p99 overhead was seconds.

## The rule

Move a byte when the stall that it saves is worth more than the capacity that it takes now.

- **Idle CPU time is free.** A pacer adjusts the fills' rate until the host's processors are 75% in use. Senders report their own use in
  each reply. They do not delay it, because a reader takes two seconds without a chunk for a stall, and would go to the origin.
- **Busy CPU time is not worth taking.** A remote fault costs the two hosts about 1 ms, and a 5 kB chunk in a fill about 0.1 ms. So I first let
  a round of 2,048 ranked chunks ignore the pacer once 205 faults had hit it, the ski-rental rule. It saved a tenth of the faults, made the rest
  slower, and left the tail the same (below): it counts CPU time, and the tail is the latency of serial faults. It is in commit df0da60. Now a saturated host fills at 1% of its CPU.
- **Stores count too.** With 24 versions just deployed, two-core stores were up to 71% busy, a fault took 21 ms instead of 6.8, and 3.5% of
  invocations got 503. Each bulk chunk now carries the use of the busiest node that it came through, and storing ahead aims at 50%.
  `burst bench steady` on four four-core hosts then gave 33 / 64 ms and no 503, against 87 / 2,085 before and 41 / 343 at 5f5ce0b. That is one run each,
  and the invocation path had changed too; with storing ahead at 1 Mbit/s it gave 29 / 52. Calls moved 585 kB each while it ran, and 27 kB without it.
- A host with no sandbox reports no use. Otherwise other programs on its machine would stop its fills for good.

Rejected by reasoning: the delay of the host's own messages as the signal, because the kernel favours a thread that has slept, so it
stays low while handlers starve; and pressure stall information, which counts the waiting installer.

## Measurements

`burst bench cold --starts 6000 --crash-at 0` on 30 two-core virtual machines (AMD EPYC), with 3 stores and a gateway on four cores each,
a TCP probe of 2 to 6 ms, one seed. A pair is p99 start / p99 overhead in ms; each is one run. The scheduler's placement was replaced
between the third and the fourth row, and other parts changed between later runs.

| Variant | Pair | Remote fault, mean ms |
| --- | --- | --- |
| 2f3ee6b | 316 / 1,874 | 15.2 |
| The pacer | 156 / 1,921 | 9.6 |
| And fill messages of 200 kB | 150 / 1,230 | 8.9 |
| One message for each window, and the new placement | 246 / 1,057; 275 / 1,361; 181 / 846; 194 / 1,086 | 6.9, 7.1, 5.5, 6.0 |
| No round ignores the pacer (chosen in the end) | 182 / 1,028 | 6.4 |
| A round does after 51 faults; 20; 1 | 220 / 1,349; 290 / 1,432; 306 / 1,528 | 8.3, 9.1, 9.7 |
| A target of 60% use | 195 / 1,107 | 6.0 |
| A link queue of 1 ms instead of 3 | 296 / 1,220 | 6.5 |
| Messages of 256 kB whatever the window | 245 / 1,024 | 6.2 |
| Each host takes the rounds after the first in another order | 235 / 1,231 | 7.3 |
| Owners fetch their whole share when a fill begins | 230 / 1,297; 223 / 1,279 | 6.4, 6.1 |
| Nothing installed in the page cache (against the third row) | 167 / 1,218 | 9.0 |

The pacer alone halved the start and left the overhead; the larger messages cut that by a third. Runs of one variant differ by 50%, so of
the rest only the trend is evidence: the more eager the fill, the slower the first invocations.

I expected the owners' early fetch to win, since 40% of faults take a second hop to the origin. It lost both alternating pairs, against the
last two runs of the fourth row. Probably it fills the stores' links in just the second in which most faults need them. It was removed.

| Other loads | Pair | Remote fault, ms |
| --- | --- | --- |
| 12,000 starts, with ski rental | 324 / 2,800; 480 / 2,898; 322 / 2,920 | 13.5, 16.1, 12.9 |
| Without, alternated | 281 / 1,717; 415 / 2,713; 329 / 3,731 | 10.6, 14.6, 12.4 |
| 60 hosts with a core each, 1,200 starts: 2f3ee6b; with ski rental; without | 330 / 2,490; 360 / 1,132; 368 / 1,060 | 17.8, 6.4, 6.7 |
| 20 sandboxes a host, one host a machine, with ski rental | 181 / 963 | 9.2 |
| 120 hosts with half a core each, 2,400 starts: 2f3ee6b; with ski rental | 959 / 6,200; 1,707 / 3,787 | 39.4, 16.1 |

On those starved hosts the median overhead fell from 2,234 to 403 ms and the bytes from 17.3 to 12.8 GB, but the first two seconds' starts got
slower. I did not find out why; admission and placement had changed too. With a core each the start did not improve either, and still misses 300 ms.

Messages in `cold` did not fall in total: one host had 2,944 for 129 MB against 2,311 for 135 MB, because a slower fill leaves more faults.

What remains is the first invocations' 150 to 220 faults in series, at 1.4 hops of 2.5 ms or more each. Only a better working set can
shorten that. A host's profile is flat (TLS and sockets, the cache's writes, SHA-256 and decoding each take 6 to 20% of half a core), so
I did not remove the copy in decoding: it would free under 2% of the machine.
