# Slow fills take turns

## Problem

In [the first sale on 2,000 hosts](onsale.md), 110 hosts ran half of the load and 760 ran nothing. I took that for a fault of the choice of hosts. The simulator shows that it is one of the fills:
with a link for each host, no host gets more than 23 of 20 on average. The hosts of that sale shared links. All 2,000 began their fills in the first second of the lead-in, so all were a third done when the burst
began, and the only cheap hosts were those whose own faults had fetched the hot chunks. An oversubscribed rack has the same effect.

The model gave each host a fixed share of the network. It now divides the network among the hosts that are fetching, and its rate is fitted again to that sale's concentration and overhead.

## Options

**Simulated**: `measured_sale` on 512 hosts, seed 2. The last row is seed 1.

| Rule for a fill that is unfinished after three times its link time | Hosts with half of the load | Most on one host | Starts with a remote fault, % | Overhead p99, ms |
| --- | --- | --- | --- | --- |
| None | 23 | 256 | 37 | 128 |
| A fifth of a set at a time, or one for each sandbox of the function; a turn of at most 3 link times | 40 | 256 | 14 | 99 |
| That, with turns of 9 link times | 52 | 135 | 0.8 | 93 |
| A fifth whatever the demand, turns of 3 | 46 | 233 | 12 | 96 |
| The same, turns of 9 | 113 | 85 | 0.5 | 94 |
| A tenth, turns of 9 | 129 | 49 | 0 | 93 |
| **An eighth, turns of 9, and only fills below 75%** | 135 | 56 | 0 | 93 |

My first design let the demand raise the number of turns, to protect a small fleet. That resumes every fill in the surge's first second, when the network is needed most. The bound of 75% protects it
instead: a fill that is slow only because its host has two cores is further by then. A host that has a run never waits.

Not built: a price for a crowded host. It would send starts to hosts without the version, and a search there takes seconds. Nor a window that follows the measured rate of fills: hosts report progress weighted by use, not bytes.

## Result

**Simulated** with 2,000 hosts, the starts with a remote fault fall from 39% to none, the most on one host from 256 to 42, and the p99 overhead from 126 to 93 ms. The bytes are the same. Twelve of the thirteen
other scenarios that I compared give identical figures, and `cold` on 1,000 hosts the same latencies.

The cost: if each host is slow for a reason of its own, the last one of a set finishes up to eight times later, unless it gets a run.

**No real run has shown the gain.** In [the sale on separate machines](sale-with-searches.md), fills waited for slow owners and not for links, so no host finished early and 172 hosts ran half of the load. Turns may have cost bytes there.
Ending a turn at 75% instead of 95% would spare the others the wait for a slow owner's last chunks. Simulated, it raises the most on one host from 59 to 90, and the model has no slow owners to show a gain, so I left it.

## Decision

Reverted; `889941b1` has the code and the model of a shared network. Its only gain is simulated, in a model that was fitted again for it, and the one real sale contradicts that model: links were 28% busy.
Where fills wait for a slow owner, turns stop seven eighths of the hosts for nothing. It is worth another try once a slow owner is passed over, measured on both kinds of fleet.
The cold runs on 100 hosts that chose `contentionPrice` had the turns, on both sides of each pair.
