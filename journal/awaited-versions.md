# Versions that handlers wait for

## Problem

A search reads a thousand scattered records or more. From empty caches it faulted on them in series for seconds, on a version that the link
carries in half a second. I expected the fill to be the cause, since it yields to the faults that it would end. It was half of it. With the fill at once,
the version was on disk after 0.7 to 1.8 s and the overhead was still 6.4 s: the installer runs at `SCHED_IDLE`, the handlers' local faults kept
the processors busy, and so it got 4% of them while the node, serving those faults, got 62%.

## Roofline

For `catalog`: 320 MB in 19,500 chunks, 50 MB of them ranked, on a host with two cores and 1 Gbit/s.

| Way | Round trips | Link | CPU | Time |
| --- | --- | --- | --- | --- |
| 1,000 remote faults | 1,400 in series | 5 MB | 1 s | 1 s on loopback, 4 to 7 s between machines |
| The whole version | A few | 0.4 s (1 s for 125 MB) | 0.15 s to store and 0.45 s to install at the microbenchmarks' rates; 0.5 s and 0.8 s today | The longer of link and installer, if they overlap |
| Every page by local faults | 40,000 through FUSE | | Over 4 s | |

So the bound for a first search is the time to recognize it, plus 0.5 to 1 s.

## The rule

When **one invocation** has made 256 remote faults, or three times as many local ones, the host fetches the version without the pacer and in turn with subscriptions,
and installs it at the same time at normal priority. The limit grows with versions of over 512 MB. While that lasts, the scheduler does not count the host's runs as having warmed it,
which used to give a host with 64 waiting runs 25 of the next 40 starts.

## Measurements

`burst bench cold --crash-at 0 --duration 3s`, 2 hosts, 3 stores, a gateway and the generator all on **three** cores of a shared Xeon virtual machine, 1 Gbit/s links,
a new cluster for each run. That is far less CPU than two real hosts have, so the times are upper bounds. Each cell is one run: p99 start / p99 overhead in ms.

| Variant | `catalog`, 60 searches | Nodes' CPU for each, ms | `inventory`, 100 lookups |
| --- | --- | --- | --- |
| Before | 111 / 7,695; 85 / 6,450; 118 / 6,984 | 269, 226, 259 | 64 / 402; 130 / 716; 77 / 470 |
| The faults of all invocations add up | 219 / 4,055 | 119 | **188 / 1,427** |
| That, with the link priority of other fills | 246 / 4,217 | 142 | 154 / 1,020 |
| That, and the idle installer | 155 / 6,813 | 240 | overhead 1,030 |
| **One invocation's faults** | 331 / 3,400; 375 / 3,811 | 112, 127 | 83 / 557; 67 / 583 |

Adding up the faults of all invocations was my first design, because it reacts sooner. It made a lookup's remote fault take 14 ms instead of 1, and lookups end before the version has arrived.
Nothing but the length of one invocation's chain of faults tells the two kinds apart. The price is 256 round trips, about 1 s between machines, before a search gets its fill.

The starts during the installation are slower, because the installer competes with them.

## With more processors

Seven cores, `trades` (129 MB), which the rule was not tuned on, and a new seed for each pair. These runs also have [the checksum](cost-of-storing.md) and faster storing ahead. Old and new alternated.

| p99 start / p99 overhead, ms | Before | After |
| --- | --- | --- |
| `cold`, 30 searches on 2 hosts | 39 / 2,045; 42 / 1,983; 45 / 1,738 | 42 / 860; 34 / 765; 116 / 1,145 |
| Their median overhead | 339; 833; 195 | 40; 44; 63 |
| `cold`, 120 lookups of three functions on 3 hosts | 101 / 341; 114 / 403 | 88 / 331; 97 / 399 |
| `cold`, 30 `reviews` on 4 hosts, of which one crashes | Not run | 90 / 1,380 |

Origin reads were 0.96 to 0.98x for the searches. Loopback hides the 256 round trips, so a run on many machines must still show the overhead there. Searches 4 s after a deploy also wait for the
installer: on three cores, their p99 overhead went from 4,878 to 3,104 and 3,257 ms, where the handlers' own 73 ms of CPU time saturated the processors.

## The starts that got slower

I blamed the installer for the p99 start of 330 to 375 ms above. That was mostly wrong. A timeline of the start's stages put the delay before the restore: a host that is short of CPU deferred restores for up to a second, in the hope of a warm sandbox,
and the benchmark's handlers hold theirs for seconds. The fill only made the processors busy enough for that. With `catalog` on one two-core host, the p99 start was 689 ms with deferral at 12 starts a second, and 77 ms without it at 16.
A restore is now deferred only for a version whose runs are known to be short.

## A fill that began seconds late

Some cold rounds had 4,000 to 5,500 remote faults instead of 800. An opening fetched the neighbours of its working set at the pace of idle processors, which in a surge is 1% of them, and looked for an awaited fill only
afterwards. A finished spare fill also postponed it by a backoff. Neither does now. In one pair of the runs below, remote faults fell from 63 to 38 for each start.

## At the full rate, cold searches still miss

`cold --search` with 20 starts a second on each of six two-core hosts; [the method](extracted-data-files.md#measurements). The goal is 150 / 1,500.

| Variant | p99 start / p99 overhead, ms |
| --- | --- |
| Waiting for the neighbours | 494 / 6,443; 813 / 4,350 |
| **Today** | 399 / 5,699; 380 / 2,966 |
| Extraction at idle priority, also when awaited | 329 / 4,911; 491 / 3,718 |
| Two installers for one version | 544 / 5,381; 700 / 3,578 |
| That, after 128 faults | 603 / 3,773 |

No variant differs by more than its runs do, and two installers slow the starts. **These runs break promise 5.** One such host with one function (`reviews`, on a shared Xeon virtual machine) gave 123 / 1,062, with the version on disk after 1.4 s for a link time of 1.0 s.
The hosts are short of CPU. By the figures above, one version costs 0.5 to 1.3 s to store, about 1 s to install and as much to extract, while `catalog`'s handlers need 1.6 of the two cores until then. In a run of three hosts, starts spilled to a host outside
their set, whose first search then made it fill a second version. Placement stops charging for that once the host has opened the version.

I tried charging until it has arrived, on three one-core hosts with 100 MB of state. Alternating runs gave 306 / 3,031, 486 / 3,416 and 506 / 3,452 with it, and 290 / 2,356, 314 / 5,296 and 438 / 3,797 without. It ended the spill in the
second pair, but every p99 start was worse, so it was not kept. Left to try are a higher CPU priority for a sandbox until its handler begins, and [extents](cost-of-storing.md).

## A function of 2 GB

`trades` with `--state-mb 2000` has 1.8 GB, and 586 MB stored, which a link of 1 Gbit/s carries in 4.7 s. One two-core host with one store, on a shared Xeon virtual machine, ran ten searches in 8 s from an empty cache, once.
The slowest took 4.9 s, 1.04 times the link's time. The version was on disk 6.9 s after its fill began, 1.47 times. The installer kept pace at about 280 MB/s.
