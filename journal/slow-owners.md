# Slow owners

## Problem

In [the sale](sale-with-searches.md), one machine in seven lost 40 to 70% of its CPU time. A fill took 15 s from 80% of its bytes to the end, and a fault 60 to 220 ms, on machines that mostly waited.
The aim: one slow machine costs its own work and no more.

## The simulation

`TestSimulatedSale` runs the production hosts, exchange and read budget in virtual time. Only links and processors are modelled: 110 Mbit/s a host, round trips of 2 ms, and 0.1 ms of CPU time for a message plus 4 ms for each MB.

```sh
go test ./internal/delivery/swarm -run 'SimulatedSale/^spare$/all' -simulated-hosts 112 -simulation-seed 2 -v
```

In the fleet `all`, every machine has the jitter that was measured between the real ones (p90 12 ms, p99 32). One host in seven also pauses for 57% of the time, is ten times slower, or drops all packets.
The model has no disk, no installation and no packet loss, and a paused node's timers still fire. All stores share one budget, so it has no calls between them.

## Result

**Simulated**, with 112 hosts and seeds 2 to 4; the tuning used seed 1. Cells are the times in s at which half, 90% and all of the hosts without a fault had finished, for the seed with the worst last host.

| Load, from empty caches | Limit | Healthy: before | After | `all`: before | After |
| --- | --- | --- | --- | --- | --- |
| A fill of 20 MB with demand | 1.5 | 3.9; 4.6; 5.3 | 2.9; 3.1; 3.3 | 13.2; 16.2; 16.8 | **3.4; 4.0; 4.7** |
| The same, awaited | 1.5 | 2.6; 2.9; 3.0 | 2.6; 2.8; 2.9 | 9.9; 11.4; 11.5 | **3.3; 4.1; 4.7** |
| 200 faults in series | 0.7; about 1.9 with jitter | 1.0; 1.1; 1.1 | 1.0; 1.1; 1.1 | 3.3; 3.8; 4.7 | **2.8; 3.1; 3.4** |
| Each host stores two versions of 500 kB ahead | 0.07 | 0.4; 0.4; 0.4 | 0.4; 0.4; 0.4 | 2.1; 2.6; 2.7 | 2.3; 3.2; 3.4 |
| 50 awaited chunks during that | 0.02 | 0.15; 0.15; 0.17 | 0.07; 0.08; 0.08 | 0.9; 1.2; 1.2 | 0.5; 1.3; 1.3 |

The limits are the link's time, and for faults 1.3 hops of 2.8 ms; the one with jitter is the old code's median without slow hosts. Origin reads were 1.00x in every run.

**Costs.** Chains of faults in `all` send 50% more messages and 7% more bytes, and a host has 87 peers instead of 69. A fill with demand sends 17 to 33% more messages. Storing ahead among slow hosts is up to 38% slower.

**Measured** on an idle 32-core AMD EPYC without slow hosts, `cold --search --hosts 12 --starts 2400 --host-cores 2 --control-cores 6` shows neither a gain nor a cost. The builds differ only in the exchange, the swarm and the trees.

| Alternating runs | p99 start / p99 overhead, ms | Hosts' CPU ms for each start |
| --- | --- | --- |
| Before | 7,501 / 20,160 (the machine's first run); 270 / 2,558; 278 / 4,232; 331 / 3,195 | 59; 19; 22; 22 |
| After | 250 / 2,994; 136 / 2,787; 214 / 3,230; 476 / 2,576 | 22; 22; 21; 21 |

## The design

- **Late is relative.** A request is late after three times the median of its client's last 32 replies, in its own class. A host that is itself slow sees every peer late, and so none.
- **The hedge goes to the stripe's next host.** All readers rank a stripe's hosts alike, so they meet at one backup, which takes the chunk from the parent cell or the origin. No host needs to know who holds what.
- **A hedge never causes a second read of the origin.** It brings no report, and gets a first read or a redirect.
- **Only chunks pay for hedges**, an eighth of one each, so an overload in which nothing arrives stops them. A bulk hedge that wins is refunded, because the first request is cancelled.
- **A host that loses more races than it answers in time is avoided**, for 2, 8 and then 32 s, and its queued requests move. That is also a fill's end-game. At most one peer in six is avoided.

## Steps, and what each gained

**Simulated** with seed 1, one run each. Cells are medians in s.

| Step | Effect |
| --- | --- |
| Hedges and avoidance | With slow hosts and no jitter, a fill went from 13.0 to 4.4, an awaited one from 9.9 to 2.7, and the faults from 2.6 to 1.3. |
| A backup repeats its request to a slow holder as a fault | With 21 hosts that all read 5 MB, from 2.5 to 0.9. The backup had queued behind the 19 readers that waited for it. |
| A fill with demand has two messages in flight | From 9.0 to 6.0 in `all` with 84 hosts, and from 4.3 to 3.0 when healthy. With one, each late reply stopped the whole fill. |
| That, and it discounts jitter as awaited chunks do | 4.1 in `all`. Faults beside such a fill take 6% longer there, and 25% on a healthy fleet, for both steps together. |
| Rejected: unanswered bytes leave the window after 20 or 30 ms instead of 100 | 6.6 alone, and 5.2 with both steps. Awaited fills sent 30% more messages. |
| Three times the median, instead of twice the upper quartile | Faults 3.1 instead of 3.2, with 160 hosts. With two hops, over a quarter of the replies pass a slow host. |

## The first version hedged too readily

The simulation showed at most 16 avoidances for each host. On 224 real hosts, `ed0a6116` had **144 while storing ahead**, and in `cold --search` on 112 hosts 64, with 1.8 times the messages and a fault of 28 ms instead of 21.
That run's p99 start was twice the earlier one's. Other changes and other machines were in it too.

My explanation is that an owner which waits for the origin is late as well, and then loses to its backup by chance. I had removed the rule that the winner must be prompt, while looking for the slow holder's problem above, and it had not helped there.
Each avoided owner's share also arrives in up to 16 messages instead of one, since every stripe has another backup.

`493c883d` restored that rule, raised the strikes from two to three, capped the avoided share, halved the budget and raised the least delays. In the simulated growth of a fleet, avoidances fell from 16 to 1 and messages by 30%.
It gave up the gain for storing ahead, which had been fourfold.

## What stands in the way

| Gap | Obstacle |
| --- | --- |
| A few awaited chunks still take a second in `all` | In each case that I traced, a saturated host had been granted the origin's read, and every backup was redirected to it. `TestSlowHolderHardlyDelaysAFill` is expected to fail. |
| Fills take twice the link's time on a healthy fleet | Not analysed. Each host sends as much as it receives, through windows that allow 3 ms of queue. |
| A slow store delays its share of first reads | It owns their budget, and another store asks it for the verdict. |

Not built: a second read of the origin when the holder is late. Slow hosts own a seventh of the chunks, so it would allow 1.14x where the goal is 1.1x, and a share of a sixteenth is too little for a small version.

[Turns](fills-in-turns.md) had already been reverted, and I did not measure them again.
