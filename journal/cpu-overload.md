# Overload of the hosts' CPUs

**Problem.** A checkout collapsed just above its capacity, and refused almost nothing. On 4 cores, 40 orders a second had a p99 overhead of 0.35 s. At 65 the median was 19 s, 96% were accepted, and an order took 182 ms of CPU instead of 60.

The loop: slow orders need more sandboxes, a fresh sandbox's first run costs several warm ones, and that slows the orders further. Admission allowed 16 competing runs for each core, which suits runs of 5 ms and is a queue of seconds for these.
It also saw only an order's first function. Most of the work arrives later, as calls, which are never refused.

The first design follows. [The second](#a-second-design-restores-follow-the-free-cpus) replaced its deferral and its pace.

## Design

| Part | Rule | Where |
| --- | --- | --- |
| Limit by cost | A core may have 150 ms of work queued, at the measured CPU time of the function and of all that it can reach: between 3 and 16 runs, or what the host's throughput allows. | `scheduler/policy/cpu.go` |
| Calls | A caller's arrivals are judged by the sum over the cell's hosts, at twice their cost, and each credit counts once for every function that it can reach. Calls no longer dilute their caller's share of the grants, which had raised its limit by 75%. | The same |
| Pace | For a second after a refusal, a costly function gets at most 1.2 times its rate of the last second. | The same |
| Deferral | While a host's CPUs are saturated, a restore of a costly version waits for a warm sandbox, for ten times the cost of a first run and a second at most. One first run for every four cores goes on, so the pool still grows. | `host/slots/deferral.go` |

Hosts whose CPUs are not saturated report no queue, so a cold version on idle hosts is never refused. Functions under 9 ms keep the former limit and no pace, and those whose first run takes under 25 ms never wait.

## Steps

All runs are `burst bench checkout --cores 0-3 --seed 1 --bystander-rate 5`: four hosts and all other nodes on 4 cores of a Xeon whose other cores were busy. Goodput counts the orders with at most 1 s of overhead.
These are single runs, and the machine's speed drifted by a third, so compare only within a line.

| Offered | Without | With | Change |
| --- | --- | --- | --- |
| 150 | 0.2 | 15.1 | A limit by cost, of at least 2 a core, with deferral on both sides |
| 150 | 7.8 | 15.1 | Deferral |
| 150 | 15.1 | 19.3 | Calls left out of the shares |
| 150 | 19.3 | 16.1, 17.6 | A deferral of up to 5 s. Rejected. |
| 180 | 24.9 | 39.9 | Half of the 150 ms and 1.5 runs a core instead of 2, with the cell's sum |
| 180 | 25.8 | 33.4 | The pace |
| 180 | 51.6 | 47.8 | With the pace, 2.5 runs a core instead of 1.5. At 40 a second it refused none instead of 5 of 400, so the limit became 3. |
| 180 | 45.2, 17.4 | 37.4, 49.2 | A caller's cost counts twice. The median overhead fell from 690 and 1,045 ms to 266 and 275. |
| 180 | 37.4, 49.2 | 49.1, 42.1 | That, and 2 runs a core. Rejected: at 50 a second it refused 15% instead of 5%. |

**Wrong guess: a tighter limit is enough.** The orders completed in successive seconds were 77, 1, 64, 27 and 62. A host samples its load every 100 ms and an order's calls follow over 400 ms, so a threshold admits in waves, and each wave starts sandboxes.
The pace removed the waves, and the limit could then be loose enough to refuse nothing below the capacity.

**Rejected by argument.** A lower limit for all functions refuses sleeping handlers on a host that a neighbour saturates. A window of orders in flight refuses long handlers that use no CPU.
`/proc/schedstat` would give each CPU's exact queue time, but the kernel of these runs lacks it.

## Result

Three alternating runs at 180 orders a second, about three times the capacity, with seeds 11 to 13. Before is 316a6786 without these changes. No outcome was wrong.

| | Before | After | After, with a host killed in mid-step (one run) |
| --- | --- | --- | --- |
| Goodput, orders a second | 0.4; 0.4; 0.0 | 57.1; 69.8; 43.1 | 27.8 |
| Overhead p50, ms | 15,124; 14,145; 22,058 | 187; 276; 262 | 448 |
| Overhead p99, ms | 27,941; 28,283; 32,408 | 1,161; 1,569; 3,007 | 3,259 |
| Start p99, ms | 5,666; 12,278; 20,779 | 478; 684; 313 | 1,319 |
| Decision p99.9, ms | 38; 56; 36 | 26; 23; 27 | 23 |
| CPU for each order, ms | 218; 157; 180 | 60; 50; 78 | 88 |
| Another function's first tries, of 50 | 48; 40; 49 | 50; 50; 50 | 50 |
| First tries in the next 3 s, of 15 | 15; 0; 0 | 15; 15; 15, at a p99 of 131 ms or less | 15 |

**Missed.** Accepted orders start within 300 ms at p99 in no run, and the run with a killed host kept about half of the goodput.

**Cost.** At 50 orders a second, 5% were refused. The former rule refused none of that load in one run and collapsed in another. Nothing was measured on more than 4 cores.

**Cheap handlers are unchanged.** `burst bench sustained --reuse --state-mb 4 --hosts 2 --slots 200 --starts 18000 --duration 6s` shared the same 4 cores with its generator, which retries refusals. It completed 9,229 and 8,418 before, and 10,073 and 8,327 after.
The median start with retries was 6 to 10 s on both sides, and the decisions' p99.9 over 450 ms. That set-up saturates the gateways and stores too, so it does not show whether hosts alone meet the goal.

## A second design: restores follow the free CPUs

**Problem.** On 16 cores, 13% of a step to 400 orders a second were refused, and a host's crash cost a fifth of the goodput. On 6 busy cores, 110 orders a second took 317 first runs, although 115 sandboxes serve that rate.
A trace of the hosts' load, the first runs, the page stalls and the cause of each refusal showed seven causes.

| Cause | Change |
| --- | --- |
| Deferred restores all began at the first sample that showed a free CPU, and samples were 100 ms apart. | The host counts the runnable threads every 3 ms while any restore waits, and starts one for every four free CPUs, deepest call first. A version's sandboxes so stop growing once they saturate the CPUs. |
| Admission saw those waits only as a part of the host's load. | Hosts report each version's queue, and what they serve in 150 ms. That refuses only the functions that can reach the version. |
| A run took its reserved fresh sandbox although a warm one was idle, and placement charged a restore only its 5 ms. | Warm sandboxes go first, and a restore is also charged the excess of a first run. |
| A replay killed the warm sandbox that it could not use. | That sandbox stays. |
| The spare credits of all four functions each counted as four runs, which alone filled the limit. | Only the caller's own credits count. |
| After a wave of refusals the pace rose by a fifth each second, with most CPUs idle: 245, 99, 166 and 374 orders in successive seconds. | The pace is 1.1 times the rate of the last 400 ms, divided by the CPUs' utilization. |
| A host that had stored a version got no fault sample. Its first run made about 1,000 local faults in series: 0.3 s on idle CPUs, and up to 3 s on busy ones. Runs that wait for pages need no CPU, so hundreds were admitted meanwhile. | Such a host gets a sample, and placement avoids it until a run has ended there. |

Restores wait only if the function has had a run of under 2 s in the last minute. Before, handlers that hold their sandbox for 11 s waited up to a second for a warm one that could not come.

**Measured** with `burst bench checkout --cores 0-15 --duration 6s` on AMD EPYC virtual machines, one run in each cell: goodput / p99 overhead in ms. The two machines were slower than the one above, and cannot be compared with each other.

| | 400 a second | 900 |
| --- | --- | --- |
| First machine: before | 216 / 1,456 | 240 / 1,460 |
| The first five changes, and cheaper calls | 254 / 1,923 | 291 / 2,688 |
| Those without any pace (other tenants took a tenth of the CPU time) | 130 / 8,065 | 162 / 5,674 |
| | | **900, with a crash** |
| Second machine: before, with cheaper calls | 212 / 1,809 | 196 / 1,439 |
| All changes but the pace | 343 / 384 | 307 / 789 |
| Those without any pace | 348 / 1,131 | 341 / 1,675 |
| **All changes** | **350 / 918** | **373 / 905** |
| All, with the control nodes at nice -5 | | 360 / 945 |

The first five were not measured one by one: on the shared development machine, two equal runs differed by more than any of them.

**Wrong guesses.**

- I took first runs for ten times a warm one, and their CPU time for the limit of the step. They took two to three times as much (25 to 40 ms for Express, 10 for Go, about 20 for Python). Page stalls were the larger cause, and admitting more before they were fixed made the p99 worse.
- I expected the queue to make the pace unnecessary. Without it the p99 doubled.

A root invocation's wait was limited to 210 ms afterwards, because the start p99 of 423 ms matched the former limit. In the final runs, at 1,200 a second, it was 309 to 351 ms without the interrupted orders.

**Not solved.** A function that has never run has no measured cost. A tester (a model) stepped one to twice the capacity: about 120 runs got fresh sandboxes at once and started up to 2.9 s late, against 55 ms at p99 after any earlier traffic.
Assuming a cost would defer the restores of handlers that hold their sandbox, as in `burst`, by up to 210 ms for a warm one that cannot come. So this is a known issue with an expected failure.

When the nodes share their CPUs with hosts, Linux spreads the sandboxes badly. With 6 cores of a busy machine, one core had 114 runnable threads while two had none, and the CPUs were 85% busy.
The probable cause is that it balances weights, and one thread of a store outweighs all sandboxes. At nice 0 the CPUs were 92% busy, but that gives up the decisions' deadline, and nice -5 gained nothing on the quiet machine.
