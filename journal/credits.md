# Capacity as credits

## Problem

Each invocation cost a request from the store to a scheduler, a reservation on a host, an acknowledgement and about three
reports. Two hedgers, a predicted acknowledgement, reservations made ahead, probe limiters and a start queue had been added
to hide those round trips and to notice a lack of CPU. Memory was not counted at all. With only restores reserved ahead, a
reuse waited 7.5 ms for its slot at 10,000 a second on separate machines, the largest part of a 19 ms decision.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Does the host hear of a credit? | Only if it needs a restore, which then overlaps the pool and the commit. | Of every one: a message for each reuse. Of none, with a hint from the store: the restore would start later. |
| How is it settled? | The host lists claimed IDs in its next report. IDs are consecutive, so the scheduler indexes a queue. | Acknowledgements: hosts had rejected 0 of 20,252 reservations. |
| When does a pool ask? | In rounds, one at a time. Batches grow with the rate, and overload needs no limiter. | Refusing from summaries: wrong whenever a slot has just been freed. |
| A silent host? | Any command expects a report. A host that has not reported for 50 ms gets a probe. | Revoking credits: a pool is used up in the time that detection takes. |
| Fairness? | The dynamic threshold of shared-memory switches, one inequality. | Equal shares with a headroom: with a long tail, every large function is above its share. |

The price of no acknowledgement is that a host that has just gone silent gets its share of about 100 ms of arrivals, which then wait for its lease.

## Results

Separate 8-core machines (3 stores, 2 gateways with schedulers, 10 hosts, round trip 2.2 ms), `sustained --reuse`, one run
each. Flush intervals on other streams changed between the two rows too.

| | Decision p50 at 10,000/s | Scheduler CPU for each | 25,000/s |
| --- | --- | --- | --- |
| Before | 19 ms | 130 µs | collapsed |
| Credits | 10 ms | 30 µs | 99.4% at first try, 15 µs each |

On one store, 99.8% of invocations took a pooled credit at 10,000 a second, and 99.3% of those accepted at 25,000. The policy alone costs 15, 4.9 and 2.5 µs
for each credit in batches of 1, 16 and 256 (`BenchmarkCredit`, on a busy machine).

One 32-core AMD EPYC virtual machine, this change alone, three alternated runs of each:

| `burst bench` | Figure | Before | Credits |
| --- | --- | --- | --- |
| `overload`, 80 slots | goodput; second function | 92.7 to 93.3%; 100% | 93.8 to 94.5%; 99.4 to 100% |
| `rate-overload --reuse=false`, four one-core hosts, 1,800/s | starts a second | 555 to 659 | 604 to 673 |
| | second function at first try | 24 to 36% | 100% |
| | start p50; p99, ms | 102 to 110; 1,247 to 1,711 | 149 to 151; 547 to 768 |

At 19 starts a second on eight hosts, they used 17 to 23 ms of CPU for each start before and 24 to 32 after. Idle sandboxes are no longer sampled, which was not measured again.

## What went wrong

These were found in the simulations.

- **A reservation took an idle sandbox that a pooled credit counted on.** The stock of idle sandboxes then never grew to cover the
  pools, and 57% of the credits at 50,000 a second sent a reservation that restored nothing. It now names the promised sandboxes: 9%.
- **One returned credit attracted a whole burst.** Its idle sandbox made that cell the warmest, the function outgrew its replica set there, and
  8% of the starts faulted. A pool that is restoring now ignores idle sandboxes when it picks a cell.
- **Spare credits spread a cold version.** They halved the p99 start of a cold burst, from 22-35 to 11-19 ms, but opened large versions 127 to 153
  times instead of 115 to 130. Withholding them until any host had the version open changed nothing. Stopping at the
  first host that would have to open it gives 116 to 133, and 10 to 21 ms.
- **A fourth slot kept for other functions** took goodput from 92.8 to 89.0% in a cell of 64. Two slots refused a second function too often. With 40 slots it still got only 98.75% in one real run.

## Memory

Limits say nothing: the default is 1 GB, and 200 copies use less than that together. But a new function has only its limit, and sixteen first
invocations of 800 MB must not all be accepted on 5 GiB, while a first burst of 20 starts a second on each host must not be refused.

| For an unmeasured function | Outcome |
| --- | --- |
| Charge its limit | An 8 GB host refuses the benchmark's fourth start, 175 ms into a cold burst. |
| Charge little | The kernel kills sandboxes, of any function. |
| Reject on the host what does not fit | Each rejection frees a credit, so everything is accepted. |
| **Charge a third, and let runs wait in their slots until their whole limits fit** | Chosen. |

With sixteen invocations of 200 MB on 1.25 GiB, 14 are accepted at first and four run, and later 5 to 7 are accepted. None is killed.

Wrong guess: that a sandbox which has not grown for 30 ms and is not runnable has finished growing. In one run of four it was waiting
for its first pages, was measured at 1 MB, and all 14 were released into the OOM killer. Stall time no longer counts, up to 120 ms. That limit exists because a cold
burst waits for the first measurement. A handler that sleeps before it allocates still defeats the estimate, until the next samples.

## CPU

The start queue had six constants and counted only restores. The limit is now Little's law on the measured load: 150 ms of the host's throughput, and at least 16
runs for each core. A function may exceed it by the share of the starts that others have, which is what lets a rare function in.

## Binding a run to its sandbox late

A reused function that went from nothing to 25,000 a second got 0.5% refusals and 3 s starts in its first second. Every arrival found no idle
sandbox and waited for a restore of its own, while the first sandboxes stood idle again. A waiting run now takes the first that becomes free.

The 32-core machine, four hosts of 500 slots, 7,000 a second from nothing, three alternated runs:

| | At first try | Start p50, ms | Restores |
| --- | --- | --- | --- |
| Before | 46, 36, 44% | 2,374; 1,078; 724 | 2,410; 3,482; 3,504 |
| After | 100, 23, 98.7% | 6.9; 7,250; 7.5 | 1,038; 3,058; 1,154 |

In the bad run the virtual CPUs waited 178 s for their host, against 6 s in the other two and 25 to 66 s before. A run is still bound once its copy
has been launched, and on a saturated host that can be half a second before the copy is ready.

## Acceptance without a slot

On the separate machines one store used it for none of 50,000 invocations at 10,000 a second and 31 of 125,000 at 25,000, but for thousands beyond
capacity, where it doubles their commits. It remains useful as the fallback for a silent scheduler. No run compared the two directly.

## Callers

A caller holds its slot while it waits. At first each calling function left a quarter of its own use, and each nested caller one slot. The independent
check deadlocked a chain of four with no fault: 32 of 32 invocations timed out, because depth 1 took all slots but one. Twelve calling
functions did the same to a chain of three. The room is now counted over all callers, and falls strictly with the depth, as in a structured buffer pool.

## A second function in a tiny cell

With 12 slots one was kept, and a second function at 10 calls a second had 53% at first try on a busy machine (68% in the simulation), so one in ten of its clients gave up.
Two are now kept for 5 s after a small function has found none. Keeping two always would cost every pair of well-behaved functions a sixth of such a cell.
