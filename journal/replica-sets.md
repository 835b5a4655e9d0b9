# Replica sets and placement by expected stall

[measured-placement.md](measured-placement.md) has since replaced the constants, the demand reports and the fill delays described here.

## Problem

Placement knew only whether a host had a version's working set. A function that keeps ordinary objects makes 58 to 129
faults outside it in one invocation. On 100 two-core hosts, commit 5f5ce0b had a p99 start of 579 ms and a p99 overhead of
2,525 ms in `burst`, with 26 remote faults a start, and every function ran on 65 to 75 hosts. A prototype that streamed a version on
first use was worse, because every host pulled all three. With the chunks on the hosts beforehand, p99 overhead was 150 to 190 ms.

Making a version resident costs such a host about 4 s of CPU: 19 ms for each stored MB to receive, send on, hash and write it,
and 5 ms for each MB of new page cache. So a host can afford one large version, and it must be chosen before the surge.

## Design

One mechanism replaced four (the restore-rate projection, the sparse special case, demand hints, and the host choices of
preseed and prewarm).

- **Demand is summed by the stores.** Cells already push summaries to every store, so those now carry each function's running
  count and restore rate, and the stores send the sum back. Every store computes the same figure, so the latest report wins and nothing
  is added up twice. Schedulers need no sessions with each other, and a standby plans only once a store uses it.
  A cell's own load was rejected as the estimate: 66 sandboxes over 32 cells are two a cell.
- **Restores count, not arrivals.** One client that calls 500 times a second uses one sandbox, and would otherwise fill 1,000 hosts.
- **A set belongs to a function, not a version.** After a redeploy the running sandboxes are all old and the new starts all new.
  Keyed by version, the old one would keep the hosts. Keyed by function, a deploy or rollback only changes what the hosts fill.
- **Shares use present demand, and memory is in the membership.** With a peak that decays slowly, a finished burst of 20,000 would leave the next
  function's 200 a hundredth of the fleet. A set with a surplus instead keeps its hosts for a minute, at a weight that lets others take them.
- **The home cell is a hash of the function.** Stores agree on it without state, and successive versions share chunks there.

## Options

**Simulated** (`internal/scheduler/simulation`, 100 hosts, seeds 1 to 4, three versions of 110 MB). Each row changes one thing in the code of
commit 45f4e49. The ranges cover the seeds. "Fills" counts large versions; 100 is the least.

| Option | `burst`, 4 s lead-in: faulting starts, fills | `cold`: p99 overhead, faulting starts, fills | `mixed`: p99 overhead, faulting starts, GB |
| --- | --- | --- | --- |
| As committed | 0, 100-108 | 335-357 ms, 22-23%, 100-112 | 115 ms, 5.0-5.4%, 11-12 |
| No partition: each hot version on every host, up to its surge | 0, 255-257 | 363-386 ms, 44-45%, 255-257 | 131-143 ms, 12-15%, 61 |
| No tolerance before taking another set's host | 0, 112-123 | 336-358 ms, 22-23%, 110-120 | 115 ms, 5.0-5.4%, 12-13 |
| A surge of 10x, not 200x | 12-16%, 100-107 | 386-397 ms, 27-28%, 100 | 377-432 ms, 17-19%, 10 |
| No CPU term in the estimate | 0, 100-108 | 2,681-2,754 ms, 21-22%, 105-110 | 237-708 ms, 5.4-6.0%, 12 |
| No growth of a crowded set | 0, 100-108 | not run | 115 ms, 5.3-7.0%, 10-11 |
| Spare hosts given out only up to demand minus one standard deviation | 0, 100-103 | 340-365 ms, 22-23%, 100-109 | not run |

The last row saves three fills in a hundred, but by its formula leaves about a tenth of the hosts to fill during the surge. It was not adopted.
"No partition" looks better than it is: the model finishes the first fill at full speed, and charges a host nothing for open versions.
`measured-placement.md` has the comparison with no sets at all, which `--no-delivery-ahead` selects on a real cluster.

**From silence, fills do not pay at p99.** In `cold` the model's p99 overhead is 334 ms without sets and 412 ms with them (commit 7dae4e1), because the
worst percent starts in the first second either way and then shares its cores with a fill. The median falls from 64 to 11 ms, and starts with a remote fault
from all to 23%. Sets stay on, and the host must make fills yield to starts.

## Wrong guesses

- **Queueing was first charged only on the 10 ms of a restore.** The first hosts to run a version looked 150 ms better than the rest of its
  set, and took starts until they were saturated: p99 overhead in `cold` was 600 to 715 ms. Estimating the gain of earlier runs more exactly made
  it worse (890 to 930 ms), since that rewards the busiest host. A shorter window and a higher cost for faults gave 450 to 470 ms. The cause was that a
  start's own 70 ms of fault handling is slowed too. With that in the estimate it is 340 to 365 ms, and the window hardly matters.
- **Five running sandboxes as the threshold** left the fifth large function of `mixed` without a set in one seed of four (p99 overhead 302 ms against 126).
  Three costs 5% more bytes in `onsale`.
- **Hosts that opened two versions in `cold`** were first blamed on noisy shares. A trace showed that most were opened in the first 60 ms, by starts
  that ran ahead of their set onto free hosts, which the next plan gave to another function. Charging a hot function for opening any host outside its
  set took one seed from 109 opened versions to 100. The rest are real noise: one seed's first 177 starts split 75, 59 and 43.
- **The cap on affinity** (a host 50 points above the cell's mean came last) was removed. It opened cold hosts while resident ones had slots, and
  herding is prevented by each scheduler counting its own reservations: 0 rejections against 37,626 for a shared stale view.

## On 100 machines

One run of commit 354080b, two-core hosts, before the corrections above and before faults had their own connection: `burst` had a p99 start of 58 ms and a p99 overhead of 143 ms, and 99.8% of
starts had no major fault. The three functions ran on 37, 33 and 30 hosts. `cold` had a p99 start of 3.7 s. Fills took 3 to 8 s with both cores saturated, and the functions
ran on 41, 33 and 54 hosts. The likely cause of that overlap is that hosts short of CPU limit their starts, and placement then opens another host rather than refuse.
The model has no such limit, and does not reproduce it even with fills twice as expensive.

A second run (commit f8376b7) had 47 and 116 ms in `burst` with a 4 s lead-in, and led to two changes.

**Working sets first.** In `cold`, working sets took 230 to 390 ms behind the fills, and each host's first invocation made over 100 serial faults at 49 ms
each, on pages that the later ones waited for too. A set whose first starts need a tenth of the cell's CPU now loads only working sets for 500 ms
(commit 12f636d). The model has no such convoy, and gets worse: p99 overhead 420 to 480 ms against 380 to 410, and p99 start 58 to 73 ms against 42 to 52. The change
rests on the measured diagnosis. `surgeFillDelay = 0` undoes it.

**Small versions are filled at deploy.** In `mixed`, the 240 small versions faulted remotely in the burst's first seconds, on hosts that had been idle since the deploys. Simulated with
small versions of 30 MB, seeds 1 to 4:

| Option | Faulting starts | p99 overhead | Delivered |
| --- | --- | --- | --- |
| The deploy loads the working set on one host | 12-14% | 173-175 ms | 19-20 GB |
| It fills a version under 64 MiB there | 0.7-1.1% | 20-24 ms | 21-23 GB |
| Also no replica in a second cell while the fleet needs under two hosts | 0.3-0.7% | 17-19 ms | 21 GB |

Packing six small versions on each host, to leave whole hosts for the large sets, was written and removed. Its comparison was invalid, because a
simulated version's key was zero and so matched the missing previous version, which drew the deploys to its host. It was not repeated, since under 1% remained to gain.

## The chosen policy against the alternatives

These figures are **simulated**: the production policy against modelled two-core hosts, whose restores, page faults and fills
share the cores. `burst`, `cold` and `mixed` follow the [benchmark profiles](../docs/benchmarks.md) on 100 hosts. In `onsale`, two
functions go from 0.1 to 20 sandboxes a host in 15 s, over Zipf traffic to the rest of 6,000 versions. Only `mixed` is preseeded. The model leaves out
senders, fault samples, reserving ahead and the commit, so it compares strategies and does not predict latency.

```sh
go test ./internal/scheduler/simulation -run '^$' -bench . -benchtime 1x -timeout 1h
```

| Scenario | Strategy | Start p99 | Overhead p50 / p99 | Starts with a remote fault | Refused | Delivered ahead or as working sets |
| --- | --- | --- | --- | --- | --- | --- |
| `burst`, 10 s or 4 s lead-in | Load only | 26 ms | 114 / 356 ms | 100% | 0 | 1.3 GB |
| | Cache-greedy on a 100 ms old view | 581 ms | 766 / 3,226 ms | 100% | 0.005% | 0.7 GB |
| | No replica sets | 91 ms | 94 / 495 ms | 100% | 0 | 0.5 GB |
| | Default | 6 ms | 11 / 11 ms | 0 | 0 | 13 GB |
| `cold` | Load only | 48 ms | 115 / 401 ms | 100% | 0 | 1.3 GB |
| | No replica sets | 40 ms | 64 / 334 ms | 100% | 0 | 0.4 GB |
| | Default | 73 ms | 11 / 477 ms | 26% | 0 | 12 GB |
| `mixed` | Load only | 273 ms | 211 / 881 ms | 99% | 0 | 19 GB |
| | No replica sets | 47 ms | 21 / 308 ms | 51% | 0 | 3.2 GB |
| | Default | 7 ms | 11 / 15 ms | 0.08% | 0 | 11 GB |
| `onsale`, 2,000 hosts | Load only | 258 ms | 246 / 573 ms | 100% | 0 | 202 GB |
| | Cache-greedy on a 100 ms old view | 259 ms | 274 / 739 ms | 99% | 0.91% | 113 GB |
| | No replica sets | 258 ms | 206 / 586 ms | 100% | 0 | 62 GB |
| | Default | 6 ms | 11 / 11 ms | 0 | 0 | 335 GB |
| `onsale`, 20,000 hosts | Load only | 258 ms | 246 / 573 ms | 100% | 0 | 2,021 GB |
| | Default | 6 ms | 11 / 11 ms | 0 | 0 | 3,019 GB |
