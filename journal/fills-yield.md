# Fills yield

## Problem

A fill ran as fast as the link allowed, behind constants: a second's wait for the first invocation, a 640 kB window for 100 ms after
a fault, the scheduler's start delay. During a surge it made a remote fault take 23 ms instead of 4.6, and hosts with a quarter of a
core still filled. With no chunk on any host, p99 overhead was seconds.

## The rule

Move a byte when the stall that it saves is worth more than the capacity that it takes now.

- **Idle CPU time is free.** A pacer adjusts the fills' rate until the host's processors are 75% in use. Senders report their own use in
  each reply. They do not delay it, because a reader takes two seconds without a chunk for a stall, and would go to the origin.
- **Busy CPU time must be paid for.** A remote fault costs the two hosts about 1 ms, and a 5 kB chunk in a fill about 0.1 ms. So a round of
  2,048 ranked chunks ignores the pacer once 205 faults have hit it. That is the ski-rental rule: it needs no forecast, and loses at
  most as much as the better choice costs. Without it a host that its own faults saturate would never leave that state.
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
| **One message for each window, and the new placement** | 246 / 1,057; 275 / 1,361; 181 / 846; 194 / 1,086 | 6.9, 7.1, 5.5, 6.0 |
| A round is paid for by no number of faults | 182 / 1,028 | 6.4 |
| By 51 faults; by 20; by 1 | 220 / 1,349; 290 / 1,432; 306 / 1,528 | 8.3, 9.1, 9.7 |
| A target of 60% use | 195 / 1,107 | 6.0 |
| A link queue of 1 ms instead of 3 | 296 / 1,220 | 6.5 |
| Messages of 256 kB whatever the window | 245 / 1,024 | 6.2 |
| Each host takes the rounds after the first in another order | 235 / 1,231 | 7.3 |
| Owners fetch their whole share when a fill begins | 230 / 1,297; 223 / 1,279 | 6.4, 6.1 |
| Nothing installed in the page cache (against the third row) | 167 / 1,218 | 9.0 |

The pacer alone halved the start and left the overhead; the larger messages cut that by a third. Runs of one variant differ by 50%, so of
the rest only the trend is evidence: the more eager the fill, the slower the first invocations.

I expected the owners' early fetch to win, since 40% of faults take a second hop to the origin. It lost both alternating pairs, against the
last two runs of the chosen row. Probably it fills the stores' links in just the second in which most faults need them. It was removed.

What remains is the first invocations' 150 to 220 faults in series, at 1.4 hops of 2.5 ms or more each. Only a better working set can
shorten that. A host's profile is flat (TLS and sockets, the cache's writes, SHA-256 and decoding each take 6 to 20% of half a core), so
I did not remove the copy in decoding: it would free under 2% of the machine.
