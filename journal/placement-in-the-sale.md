# Placement in the sale

## Problem

The sale [collapsed on 2,000 hosts](sale-with-searches.md), although it needs a tenth of their CPU time. Hosts used five to ten times the CPU for each start of a plain burst, and the long tail started on hosts that lacked its versions.
The suspicion was that placement by CPU load feeds on itself: starts spill to cold hosts, whose fills raise the load that placement sees.

Pairs are p99 start / p99 overhead in ms. **Every figure is simulated unless it says otherwise**: `go test ./internal/scheduling/simulation -run '^$' -bench Sales -benchtime 1x`, seeds 1 to 3. "Before" is the placement of `56da41de` in today's model.

## The model

It gained machines whose hosts share cores, a link and a load figure; stolen time, at 40 to 70% on one machine in seven; CPU time for each fetched byte on both sides; searches, which await their version; a deploy; and hosts that join.

| Before | Simulated | Measured |
| --- | --- | --- |
| The sale on 2,000 hosts | 37 / 163, no collapse | |
| With fills that wait for slow owners: median and p99 overhead | 101; 20,068 | 439; 26,204 |
| Hosts' CPU for each start, ms | 290 to 370 | 210 to 410 on 224 hosts |
| `cold --search`: median and p99 overhead | 9,627; 41,282 | 8,031; 35,309 |
| Its p99 start | 7,276 | 823 to 3,733 |
| `burst --search` | 398 / 9,429 | 330 / 19,413 |

The wait for slow owners is fitted, so the second row is no prediction. The model's cores serve in order of arrival, which overstates starts on saturated hosts. It has no origin, no connections and no zones,
so **it cannot show the storm of connections** that a later run on 2,000 real hosts found.

**The suspicion was mostly wrong.** Load alone collapses nothing. The collapse needs slow fills, and placement then sent half of the starts to incomplete copies while complete ones had room.

## Changes

Each row leaves one change out, on 224 hosts after scaling out. Cells have the three seeds.

| Without | Fast fills: p99 overhead | Slow fills: starts with a remote fault, % | Otherwise |
| --- | --- | --- | --- |
| Nothing (today) | 154; 155; 152 | 12; 5; 9 | 109 to 123 fills, and the tail starts in 56 to 74 |
| All of them (before) | 374; 228; 1,010 | 49; 45; 41 | 282 to 307 fills, and the tail 80 to 110 |
| [A cell is warm only with a copy to spare](bugs/surge-spread-over-cells-without-a-copy.md) | 153; 154; 150 | **54; 45; 41** | |
| [Stalls are forgotten](bugs/filled-host-charged-for-earlier-stalls.md) | 153; 151; 152 | 15; 6; 8 | Up to 223 runs on a host, against 105 |
| Sets take few hosts of a machine | 157; 154; 151 | 8; 5; 5 | **385 to 402 fills** |
| [Stolen time slows a host](bugs/slow-hosts-got-their-full-share.md) | **270; 207; 205** | 6; 9; 7 | 11 to 15% run on slow machines, against 1 |
| A remote stall counts three times, and a search's as a whole fill | 156; 156; 152 | 9; 5; 10 | No gain shown here |
| [A rare version stays with its holder](bugs/rare-version-left-its-holder.md) | 154; 154; 150 | 14; 6; 6 | **The tail 80 to 110** |
| [Turns to store ahead](bugs/every-new-host-stored-at-once.md) | 156; 154; 154 | 10; 6; 8 | Their gain is outside the model |

The higher price of remote stalls stays because a measured cold lookup takes 0.5 to 2 s, where the prior says 0.2. Alone it is shown only by `TestSearchStaysOnABusyCopyWhereALookupLeavesIt`.

Together, as the worst of three seeds:

| | Pair | Tail's p99 start | Fills of large versions | CPU from the lead-in to the last arrival, s |
| --- | --- | --- | --- | --- |
| 2,000 hosts after scaling out, before | 37 / 164 | 202 | 2,501 | 11,914 |
| After | 36 / 154 | 71 | 781 | 4,491 |
| With slow fills, before | 158 / 20,068 | 134 | 2,691 | 14,726 |
| After | 91 / 13,122 | 99 | 818 | 6,608 |
| `burst --search` with stolen time, before | 553 / 9,429 | | 145 | |
| After | 124 / 5,618 | | 160 | |
| `cold --search`, before | 7,276 / 41,282 | | 114 | |
| After | 4,801 / 26,503 | | 113 | |

The model's least p99 overhead is about 150, of which a `catalog` search's own CPU time is 110.

**With slow fills the sale still misses its goals.** A few complete copies have too few slots, and the rest must start somewhere. Only faster fills cure that.

### The width of a set

A set had 12 hosts for each running sandbox, so the lead-in filled nearly all 2,000, ten to a link. A second host of a machine adds slots and nothing else. Sets now take about 96 slots for each core, and grow to three times their demand's slots.

| Option | Verdict |
| --- | --- |
| A smaller factor for all fleets | Rejected by arithmetic. The first second of a ninth of the sale looks like the lead-in of `burst`, which needs every host. |
| Waves of fills | Not built. At three hosts to a machine there would be two, and [turns of fills](fills-in-turns.md) harm where a fill waits for an owner. |
| A machine's identity in each report | A scheduler hears from only a part of a machine's hosts. |
| **Equal addresses in the member view** | Chosen. It misses containers with addresses of their own, which keep the former width, and overcounts hosts that are all confined to the same part of a machine. |

The cost is concentration: the busiest host has about 100 runs instead of 20, and its crash repeats them. A start's price therefore rises with its host's occupancy.

### Shares by CPU time

A `catalog` search takes about 100 ms, and the other two 10 to 20, yet each had a third of the hosts. Runs that hold their sandbox end after the surge, so hosts now report the CPU time of one in progress.
`burst --search` with equal machines, five seeds, as the least, median and greatest p99 overhead:

| Shares | 10 s of lead-in | 4 s | 10 s, with stolen time | Fills |
| --- | --- | --- | --- | --- |
| By sandboxes (before) | 2,224; 7,353; 8,361 | 2,163; 7,127; 8,076 | 5,141; 8,529; 11,556 | 121 |
| The greater of that and CPU time, so that sets overlap | 125; 129; 177 | 159; 777; 5,074 | 931; 2,314; 12,052 | 138 |
| **That, and the cheap functions' shares times the overlap** | 123; 126; 129 | 212; 2,503; 5,262 | 545; 1,034; 3,920 | 156 |
| Times its square | 122; 126; 130 | 275; 3,516; 6,354 | 511; 517; 889 | 180 |

More copies help with a long lead-in and harm with a short one. My first version gained little, because the limit for shared machines also applied to hosts with cores of their own.

From empty caches a search's CPU time shows only after the fill, when the backlog exists. `cold --search` therefore still misses. On 112 real hosts its p99 start rose from 0.9 to 2.3 s with the first of these changes and
others to hosts and delivery, and each host opened 1.6 versions instead of 1.2. I found one cause of that in placement: the wait for an installation was multiplied by the square of the runs that shared it. The model shows no gain from the fix.

**Measured** afterwards on an AMD EPYC machine: `cold --search --hosts 12 --starts 2400 --host-cores 2 --control-cores 6`, with `1e128653` and with its placement replaced by that of `56da41de`. The first pair on each of two machines is left out, because
its first run collapsed there, as first runs do. The first two pairs below have a crash.

| Placement | Pairs | Versions opened |
| --- | --- | --- |
| Before | 93 / 2,683; 380 / 2,596; 243 / 3,893; 176 / 3,000; 244 / 3,805 | 12 to 14 |
| `1e128653` | 439 / 4,565; 160 / 3,096; 512 / 3,824; 234 / 3,780; 535 / 7,094 | 13 to 17 |

So it was worse in four pairs of five, against the model's prediction. The likely cause is that the CPU time of unfinished runs priced a backlog ten times higher, so that starts spilled. Opening a host outside the set now costs more by the same factor. Leaving that time out of the choice of hosts instead raised the simulated p99 overhead of `burst --search` to 1.4 s.
**This change has not been measured on real hosts**, and the simulated figures above precede it.

### A deploy under load

It was acknowledged when every replica had stored the version, or after 8 s. On real hosts the slowest 1% of a sale were then the new version's first runs, with 350 local faults each. It now waits until four fifths have installed it.

### Checkout

**Measured** on 16 cores of an idle AMD EPYC machine, `56da41de` alternating with `746411fe`, which also has changes to other parts. Cells are goodput / p99 overhead in steps of 6 s.

| | Before | After |
| --- | --- | --- |
| 400 orders a second | 351 / 524; 376 / 466; 395 / 340 | 359 / 521; 367 / 445; 376 / 428 |
| 1,200, with a host's crash | 465 / 764; 486 / 994; 514 / 727 | 448 / 880; 507 / 871; 423 / 978 |

The ranges overlap. A loss of up to a tenth with the crash is not excluded.
