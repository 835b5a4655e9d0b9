# Keeping every decision within 50 ms

The 35 ms are now extended when a reply is likely: [slow-machines.md](slow-machines.md).

## Problem

Promise 1 was broken in three settings, and no cause was known for any:

- On separate machines under faults, 161 and 449 decisions were late, the worst by 997 ms.
- On one machine that was short of CPU, thousands were.
- In `overload`, about ten refusals in each run were.

They turned out to have three different causes.

## 1. Under faults: the round trip, not the gateway

My guess was that the gateway stalled: a garbage collection, or a virtual CPU that its host had descheduled. To see
which, a 503 now carries the gateway's own time, and one run added a flight recorder to the gateways and a stall detector
(a real-time thread on each core that logs late wake-ups).

The run: nine 4-core virtual machines, `burst verify --seed 31` for 140 s, seven faults of stores (partitions in one or
both directions, a pause, power losses) and one of a host.

| Of 6,764 responses of 503 | p50 | p99 | p99.9 | Most |
| --- | --- | --- | --- | --- |
| In the gateway | 40.4 ms | 41.3 ms | 41.6 ms | 43.3 ms |
| Network and client | 3.8 ms | 8.4 ms | 11.9 ms | 22.0 ms |

The guess was wrong. No gateway stalled for more than 8.2 ms, and the flight recorder never fired. All 32 late responses
had left the gateway in time. The timer left 10 ms for a round trip that exceeded it once in 200, and during an outage
every request waits for that timer.

| Option | Verdict |
| --- | --- |
| Time 503s at the gateway, as acceptances are | Makes the check pass and the client no better off. The checks still use the client's time. |
| Timer at 30 ms | Turns decisions that would have succeeded into 503s: `cold` has some at 30 to 36 ms. |
| **Timer at 35 ms** | By the table above, still about one late 503 in a few thousand. Not run alone. |
| Refuse at once while a shard is silent | Adds refusals after every short stall, and needs a request to serve as the probe. |
| A shorter timer until any submit is answered | Never ends on a cluster whose commits take longer than that timer. |
| **A 15 ms timer while a background read of the shard is unanswered** | Chosen, with the 35 ms. A submit is cut short only if the same read was unanswered at its arrival and 15 ms later. |

With both, on the same machines, seed and faults: none of 8,476 was late, and the longest took 44.1 ms. About 500 waited
for the 35 ms timer. There were more 503s because refused clients came back sooner.

A later run (`8c53088`, seed 32, 16 faults) included gateways, to explain the 997 ms. Of 47 late 503s, 43 came from a gateway
during the second in which it was cut off from the client: it answered in 15 to 36 ms, and TCP delivered the answer after
the partition. The 997 ms were most likely the same. A pause and a power loss of a gateway, and cuts between it and the
other nodes, caused none. The other four left a healthy gateway after 35 or 36 ms and reached the client after 50 to 70 ms.
A 30 ms timer would have saved three of them, and no timer bounds the network, so it stays at 35 ms.

A starting gateway was a fourth cause, which the independent check found: its port opened up to 106 ms before it served.
The port now opens last. The heap ballast was allocated in that interval and now comes first; I did not measure its share.

## 2. Short of CPU: equal weights

Each node is its own session, so with autogroups a gateway had the weight of one host among a hundred. Gateways,
schedulers and stores now raise their own priority (`--nice`).

24 hosts on 8 cores of a busy machine, 3,500 starts in 5 s, two runs each:

| `--nice` | Decisions over 50 ms | Decision p99 |
| --- | --- | --- |
| 0 | 3,266; 2,284 | 1,357; 493 ms |
| -10 | 8; 0 | 39; 19 ms |
| -19 | 0; 0 | 23; 30 ms |

The default is -15, which leaves room for an operator's own processes above it. The full `burst` profile, 100 hosts on an
idle 32-core EPYC virtual machine, three alternating runs:

| | Decisions over 50 ms | Longest | First try | Start p99 |
| --- | --- | --- | --- | --- |
| Before (`5281cf5`) | 2,364; 10,005; 6,338 | 1,471 ms | 77, 47, 61% | 27.0; 9.2; 3.6 s |
| After (`fb5cb84`) | 0; 0; 0 | 37 ms | 99, 100, 100% | 10.8; 7.3; 8.5 s |

The cost: the stores use about a third more CPU for each start, probably because they wake sooner and batch less. The
start latencies show that the 503s had been an accidental admission control; `burst-on-one-machine.md` continues there.

## 3. Overload: the first wave of large events

The late decisions were 429s from the first 400 ms. A gateway offered events by hash only after a first refusal, so the
events sent before it queued on the stores' links, and were refused after 59 to 105 ms.

Events above 256 KiB are now always offered. An offer has the plain deadline, and the replication time applies only once
the leader asks for the event. The gateway hashes the body while it arrives. Three alternating runs on the idle machine:

| | Late in `overload`, 20 s | Goodput | Second function at first try | 1 MB events at 10 a second: decision p50 |
| --- | --- | --- | --- | --- |
| Before (`5b8329d`) | 6; 5; 7 | 83, 83, 90% | 95 to 96.5% | 33.1; 31.7; 33.4 ms |
| After (`2bbc4c7`) | 0; 0; 0 | 86, 91, 91% | 96 to 97% | 33.5; 33.9; 33.7 ms |

The cost is a round trip for each large event, and that one is refused while no scheduler answers, where a small one is
accepted without a slot.

The second function gets a few 503s, most likely because its commits wait behind 1 MB entries in the same
logs. Admitting large events no faster than half of the link would leave room for them: `event-byte-admission.md`.
