# The redesign on separate machines

The method and the main figures are in [performance.md](../docs/performance.md). This entry has the single runs behind them, and what was tried afterwards.
Pairs are p99 start / p99 overhead in ms, on AMD EPYC virtual machines.

## Every run on 100 hosts

Two fleets ran at once, and each alternated the two commits. `burst` and `cold` were on one, the others on the second.

| Profile | `5c6477c` | `2f3ee6b` |
| --- | --- | --- |
| `burst` | 30 / 60, 30 / 55, 36 / 78 | 32 / 63, 30 / 53, 38 / 64 |
| `burst --lead-in 4s` | 77 / 176, 38 / 71, 48 / 93 | 47 / 94, 34 / 71, 31 / 71 |
| `silent` | 48 / 114, 39 / 103, 38 / 112 | 332 / 2,661, 601 / 4,155, 268 / 2,129 |
| `cold` | 400 / 1,922, 328 / 1,511, 242 / 1,542 | 262 / 2,536, 284 / 2,662, 268 / 2,319 |

Storing ahead is the gain. `burst` is unchanged, the short lead-in lost all three pairs, and `cold` traded start latency for overhead. At 2,000 a second the new
invocation path does not shorten a start: the median is 14 ms with both, and 503s did not become rarer. Three runs of the new commit had a median decision of 15 or 16 ms instead of 9;
I suspect one slow store, and did not read its metrics. The handover from a slow disk came after these runs.

## Why `cold` starts late

In a run of 20,000, the p99 is the 200th slowest start, so it is the first 100 ms of arrivals. Their median wait was 376 and 431 ms, against 258 and 267 before.
From the fifth 100 ms on, starts are as fast as before or faster. One sampled host spent 110 and 238 ms on a working set, against 23 and 92.

Short runs (`cold --starts 4000 --duration 2s --hold 3s --crash-at 0`), three rounds of four variants in turn:

| Variant | Median start of the first 100 ms | 503s |
| --- | --- | --- |
| `ead6898` | 294, 275, 333 | 91, 114, 565 |
| Without the relays of [balanced-broadcast.md](balanced-broadcast.md) | 347, 289, 312 | 511, 51, 63 |
| The same, and fill messages of the old size | 289, 294, 297 | 180, 105, 9 |
| `--no-background-fill` | 196, 224, 223 | 23, 28, 40 |

My first guess, the relays' extra hops, was wrong. My second was that fills begin too early: with 253 slots, a host's saving exceeds `contentionPrice` even while
its whole set is opening. So I made the price infinite while over a tenth of a set opens. Three full runs gave 282 / 1,502, 233 / 1,371 and 320 / 1,644, with 67, 2 and 53 503s,
and two with the short lead-in 33 / 66 and 29 / 58, on the faster fleet. But the first 100 ms still waited 293 to 331 ms, so it does not remove the cause, and the rest is within the spread. It was not kept.

`--no-background-fill` also turns off the prefetch of the working set's neighbours in `maintainResidency`, and the first home copies. The prefetch is a subscription, so it ranks with the
working sets of hosts that are still opening, at the owners and at the origin. That was not the cause either; [cold-opening.md](cold-opening.md) has it. The 503s fall in the same 300 ms, when the stores send those bytes.

## Rate

| Offered a second | First try, %, in each run | Decisions over 50 ms |
| --- | --- | --- |
| 10,000 at `2f3ee6b` | 80.65, 82.53, 69.63 | 7,249, 5,153, 4,865 |
| 10,000 | 99.97, 99.95, 99.98 | 3, 2, 0 |
| 25,000 | 98.59, 99.34, 96.91 | 2,427, 414, 1,053 |

At 25,000 no machine was over 58% busy. The load begins at full rate on hosts that have no sandbox yet, and the worst 100 ms of the first second had a p99 start of
3 s; after it, brief stalls remain about every two seconds. I did not trace those.

Under overload the gateways' machines were 81 to 84% busy, and the decision at the gateway itself took 42 ms at the median. I guessed that the gateway, at nice -15, starves the
machine's network tunnel. With `--nice 0` nothing changed: 21% on time instead of 18%, and 45,000 a second instead of 47,000. The generators lagged by 48 to 60 ms at p99, so they were near their limit too.

With 6 stores and 4 gateways, 80,000 a second without a bound on retries completed 46,000, but the generators lagged by 1.3 s, so that is no measurement of the cluster. 30,000 restores a second
saturated the 18 hosts at 11,900, and the rest got 429.

## A rehearsal of `onsale`

On 504 hosts, two clients deployed 1,500 small versions with 48 in flight each, about 12 a second in all. One deploy failed when its connection to a gateway timed out after 2 s, probably behind the
client's own uploads, and the script did not repeat `--deploy-only`, so no load ran. The full sale needs that loop, fewer deploys in flight, and about 8 minutes for its tail. Copying 600 MB of
executables to 74 machines took 3 minutes, longer than any run.
