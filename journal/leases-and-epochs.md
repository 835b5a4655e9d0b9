# Leases and epochs

## Problem

An invocation must be run again within 300 ms of its host's crash and 3 s of a silent failure, but
never while the first run can still act, and never because a scheduler or store failed. 2,000 idle
hosts must cost next to nothing.

## Design

- **Crash.** Every node already holds a stream to the catalog's leader for the member view. Its reset
  triggers a connection attempt, and only a refused connection ends the epoch (for hosts this proved unsafe; see
  [exit-reports.md](exit-reports.md)). Reports from schedulers
  were the alternative: they add a hop, and miss a host that dies together with its scheduler. The cost
  is that a host that crashes during a catalog election is found by lease expiry.
- **Silence.** The holder counts 2.5 s from when it *sent* a renewal. The leader counts 2.625 s from
  receipt, and confirms its leadership before it answers. A new leader starts every lease afresh. With
  the relay's 100 ms window and the 50 ms check, the epoch ends at most 2.8 s after the failure.
- **Renewals stay out of the log.** Writing them would be 4,000 entries a second at 2,000 hosts, to save
  only the fresh lease after a failover.
- **The leader doubts itself.** If its own check ran late, or no renewal from anybody arrived for half a
  lease, it postpones expiry. Otherwise one stall of a store would rerun the whole fleet's work.
- **Views are deltas,** sent at once after a quiet period and then in batches. A host's pause grows by
  0.25 ms a member, so the leader sends at most about 4,000 updates a second whatever the fleet's size.

## Measurements

One 32-core AMD EPYC virtual machine, shared with other work, so these are upper bounds. Percentages
are of one core, from `/proc/PID/task/*/schedstat` over 3 to 10 s.

| Idle cluster | Host, median | Host RSS, median and most | Scheduler | Store, most |
| --- | --- | --- | --- | --- |
| 300 hosts, 2 schedulers, one call per renewal | 0.44% | 36 and 41 MB | 21-22% | 22-26% |
| 300 hosts, 2 schedulers, renewals on a stream | 0.39% | 36 and 41 MB | 14.6% | 26% |
| 1,000 hosts, 4 schedulers | 0.33% | 38 and 45 MB | 18% | 31% |

Wrong guess: a renewal was expected to cost the scheduler tens of microseconds. It cost about 700, and
500 on a stream. The profile is system calls and thread wake-ups, which are slow on this machine; the
relay's own code is a few percent. It grows linearly and divides among schedulers. The stores' idle cost
is Raft's heartbeats and barely grows with the fleet.

With 1,000 hosts, two stores were killed and restarted in turn, then a scheduler was killed. The only
epoch that ended was that scheduler's.

## Collapse under CPU starvation

The first 100-host burst on the shared machine ran at a load average of 4,000. Renewals were late,
leases expired on live hosts, and 3,375 invocations were run again, which added to the load. The leader's
self-checks did not fire, because it was running and heard from most members.

A lost machine also makes many leases overdue at once, so the number overdue cannot tell the two cases
apart. Renewals that arrive *late* can: dead hosts send none. Two members more than half a lease late
within one lease now postpone all expiry by up to four leases. Granting longer leases instead would be
unsafe, because the next leader would not know of them.

## Rerun delay

`burst bench burst` with 8 hosts and 500 starts, on the shared machine at a load average of 90, one run
each. The delay runs from just before the fault command to the rerun's entry.

| Fault | Reruns | Median | Longest | Limit |
| --- | --- | --- | --- | --- |
| Host killed | 25 | 77 ms | 150 ms | 300 ms |
| Host paused | 23 | 2,365 ms | 2,383 ms | 3 s |
| Host isolated | 25 | 2,816 ms | 2,828 ms | 3 s |

Pausing or killing a scheduler in the same load reran nothing, and every invocation was accepted at the
first try, the slowest in 30 ms.

## A host whose only path is its relay

After one failed relay call, a host renewed only directly until that succeeded. A host that was cut off from the stores
therefore lost its lease at the first catalog election, although its relay worked again at once. The independent check saw it
as 97 reruns on an overloaded machine. I first put that down to the overload; a second reader found the cause in the code.

Alternating the two paths would need a short timeout for the direct call, which sends an overloaded catalog the same request
twice. The direct call now keeps its 5 s, and the relay is asked again about every 200 ms beside it. The first answer wins.
