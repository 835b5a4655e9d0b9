# Overload of the hosts' CPUs

**Problem.** A checkout collapsed just above its capacity, and refused almost nothing. On 4 cores, 40 orders a second had a p99 overhead of 0.35 s. At 65 the median was 19 s, 96% were accepted, and an order took 182 ms of CPU instead of 60.

The loop: slow orders need more sandboxes, a fresh sandbox's first run costs several warm ones, and that slows the orders further. Admission allowed 16 competing runs for each core, which suits runs of 5 ms and is a queue of seconds for these.
It also saw only an order's first function. Most of the work arrives later, as calls, which are never refused.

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
