# First tries on machines that pause

## Problem

On virtual machines that were a fifth busy, up to 19% of a sale's first tries got 503, while some control machines lost 15 to 40% of their time to other tenants. The goal is 0.1%.

One sale at `56da41de`, on 224 hosts with three stores and two gateways on eight-core AMD EPYC virtual machines, had 167 of them in 4,500. Nothing was shed, by any estimate: all but seven had waited for the gateway's 35 ms.
The tail was smooth, a sum of delays and not one long pause:

| Part | Figure |
| --- | --- |
| A store with 29% steal | A fifth of the acceptances, and 145 of the 195 commits over 16 ms. It handed over 8 s into the sale. |
| The deferred follower | 2 to 9% of a store's commits needed a hedge, which waited up to 10 ms. |
| Placement | Half of the arrivals waited for a scheduler, 2 to 16 ms, before their commit began. |
| A round | It waited for the previous one, for up to 8 ms. |

## The model

Five cores of a Xeon whose other cores were overloaded hold three stores, two gateways, two schedulers, two hosts and the generator, with their data in memory. A TUN device in their network namespace gives every connection a round trip of 2 ms.
300 calls a second with IDs go to four empty Python functions for 12 or 15 s, and SIGSTOP pauses nodes at random. The harness is not in this repository. Its times vary with the machine's other load, and so do its counts, by a factor of two or three.

Pairs are the share of first tries that were not accepted, in %, and the decisions over 50 ms, of about 3,600. Each is one run, and they did not alternate.

| Paused | Before | After | p99 start before; after, ms |
| --- | --- | --- | --- |
| One store, 30% of the time for 20 to 80 ms | 0.6, 0, all in the first second | 0.3, 1; 0.5, 0, the same | 23; 20 to 22 |
| Two stores like that | 16.0, 1 | 1.5, 0; 1.7, 0 | 372; 171 to 174 |
| One gateway like that | 2.2, 205 | 0.6, 148; 0.06, 227 | 176; 17 to 24 |
| One scheduler like that | 0, 0, with a p99 decision of 27 ms | 0, 0, and 12 ms | 71; 55 |
| All, for 2 to 30 ms; the stores for 38, 25 and 12% | 3.1, 6 | 0.45, 0, half of them in the first second | 207; 32 |

With two stores paused, both followers are sometimes stopped at once, and then nothing can commit. A paused gateway's late decisions are those of the requests that wait in its sockets.

## Changes

| Change | Rule |
| --- | --- |
| Leaders | A store with 50 commands a second hands a group to any voter whose delay is under two thirds of its own. A transfer had needed two stores at half, so two slow stores kept everything. The third also blamed its links for their pauses, which are now subtracted. |
| Hold-down | A loaded store gives no group to a peer that was silent or slower in the last 5 s, and that doubles with each relapse, up to 40 s. On 2,000 hosts, groups had returned 91 times in four minutes. |
| Both followers | Where a hedge would wait over 6 ms, no follower is deferred. |
| Rounds | Below 750 commands a second, a round waits 1 ms at most for the last. |
| Placement | After 5 ms without a credit, an arrival is accepted without one, if 256 slots are reported free for each shard and no scheduler has refused it anything for a second. The start then takes a second commit. |
| Deadline | A reply is awaited for 42 ms if that store has answered anything meanwhile, and the gateway's CPUs are under 60% busy. Outages and overload keep 35 ms. |
| The gateway's own pause | A timer that fires late leaves 1 ms to read the replies. If the 50 ms have passed anyway, it leaves 10 ms for a commit. |
| Tries | A request without a leader is repeated every 2 ms for 29 ms, so that it outlasts a transfer. A silent store gets calls for 105 ms instead of 35, which had been a fifth of the 503s with two paused stores. |

With every store paused for 25% of the time, so that no transfer helps, and one change left out. The runs alternated, and the machine got busier in the last of them:

| Build | Not accepted, % | Decisions over 50 ms, of 4,500 |
| --- | --- | --- |
| Before | 4.5, 3.4, 4.9 | 6, 8, 11 |
| **All changes** | 1.1, 1.2, 2.2 | 5, 9, 29 |
| Without the deadline and the own pause | 1.8, a collapse, 5.1 | 2, 425, 47 |
| Without both followers | 1.4, 2.7, 3.4 | 2, 16, 7 |
| Without the shorter rounds | 1.3, 1.2, 2.8 | 5, 6, 11 |
| Without the earlier acceptance | 0.9, 3.8, 4.4 | 5, 12, 19 |

So the sum is clear, and the single gains are hardly beyond the noise. The run that collapsed had 79% not accepted and a median decision of 26 ms, and 3,341 requests without a right answer after 50 tries. The harness then counted wrong answers and missing ones together, and kept no logs, so **its cause is unknown**.
Other load on the five cores is my guess. With separate counts, no later run had either kind. Those include one beside eight busy loops (3.0% against 8.5% before the changes), and two in which the network stopped for 1.5 and 4 s, after which both builds recovered within 2 s.

**On separate machines**, the same sale at `ed0a6116`, which has other changes too, had 19 503s instead of 167, and 3 late decisions instead of 47, although its steal was higher. A fifth of its arrivals were accepted without a slot. That is one run each.
Three later sales at `b5bb9350` accepted 99.53, 99.82 and 99.98% at first try, so two of them miss the goal.

## Costs

`c629fdd2` against `f9b900fc`, three alternating runs on an idle 32-core AMD EPYC virtual machine:

| | Before | After |
| --- | --- | --- |
| `checkout --cores 0-15`: goodput, orders a second | 367, 386, 381 | 374, 368, 389 |
| Its p99 overhead, ms | 679, 333, 480 | 517, 610, 414 |
| The stores' CPU for each order, ms | 8.6, 9.0, 8.9 | 8.2, 9.0, 8.5 |
| `rate-overload --duration 5s`: decisions over 50 ms, of 30,000 | 400, 726, 506 | 529, 905, 294 |
| Its goodput, % | 136, 79, 56 | 88, 90, 81 |
| Its second function at first try, % | 100, 100, 96 | 96, 98, 94 |

Commits are fast there, so it shows little of what the second follower and the shorter rounds cost between machines. By [the earlier figures](store-rounds.md#one-follower-for-each-round) the follower is 15% of a store's CPU time at 500 calls a second.
One store can now lead every group of three. 100,000 calls a second were not run again.

## What failed, and what was not built

| Option | Verdict |
| --- | --- |
| A deadline of 45 ms | Built first. On two busy cores it halved the 503s or better, but made 3, 7 and 7 decisions late where there had been none, because a request also waits to be read. With 42 ms and the limit on the CPUs, five runs on a noisy machine had 0 to 171, and the old build 0 to 36. The idle machine above shows no difference. |
| Count the deadline from the kernel's receive time | Not built. It would allow the whole 50 ms, and needs timestamps on the public sockets, under TLS and HTTP/2. |
| Always turn to the standby after 14 ms | With one paused scheduler the p99 start fell from 55 to 27 ms, and with both it was unchanged (one run each). Not kept: a standby plans by itself once it is used, and what that does to a large cell's replica sets was not measured. |
| Send a request without an ID to the quickest shard | Not built. The requests that fail are sent early in a pause, before anything shows it. A second try elsewhere could run twice, and the sale's requests have IDs. |
| Weigh long pauses more | Not built. One collection could then move a store's groups, and in mid-sale each has thousands of waiting calls. |
| Fail a gateway's health check at fewer late pings | Not built. The paused gateway has 8 late pings of 50, and the check needs 15. A threshold of 6 would fail a healthy one in about 0.3% of the windows (calculated). [A longer window](bugs/pausing-gateway-stayed-healthy.md) later did it. |

## What stands in the way

A decision needs a gateway, the leader and a follower to run, one after the other. In a cold burst at 2,240 a second, the two leading stores had 26 to 40% steal for six seconds, and a gateway 45%. A confirmation of the leader, which is one round trip and touches no disk,
then took 16 to 32 ms most often, and 8% of the requests got 503. In a sale on 2,000 hosts, bare UDP packets along that path took over 50 ms one time in nine. Only an acceptance that needs no particular store would avoid that, and an invocation has one coordinator.
