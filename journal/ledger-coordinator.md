# The ledger and its coordinator

## Problem

A shard's leader must decide each request within 50 ms, never lose an accepted invocation, and never save a second
result, while any message can be lost and any leader can be deposed without knowing it. Such bugs need rare
interleavings, so the logic has to run in a simulation.

## Structure

| Option | Verdict |
| --- | --- |
| A goroutine for each invocation, with blocking calls | Shortest code, but no seed can reproduce its schedule. |
| An event loop that returns actions, as etcd's `Ready` does | Reproducible, but every step needs an action type, an event type, and two channel hand-offs. |
| Callbacks on an `Environment` interface (chosen) | Reproducible. Each step and its continuation stay in one function. |

The driver queues effects under the shard's mutex, and the goroutine that ran a callback performs the next effect
itself. One goroutine therefore takes an invocation through lookup, placement, commit and release.

`BenchmarkInvocation` (three stores, a fake host and the clients in one process, TLS, in-memory disks, `-cpu 4` on a
shared 32-core AMD EPYC, 40,000 operations, one run) gave 212 µs for a complete invocation and 46 µs for a refusal,
at full use of the four cores. In its profile the coordinator, with its mutex, is 2.5% of the CPU and `Apply` on all
three replicas 6.4%, of which 2.9% looks for an earlier result of a new ID. The in-memory disk's copying is 16%, and
much of the rest is gRPC. We kept that lookup in `Apply` although the leader has already made it: it makes "one result
for an ID" a property of the state machine alone.

## When is a 429 true?

"Nothing was recorded and this request never runs" fails in three ways that we had to close:

1. A deposed leader does not know an ID that its successor has accepted. So refusals wait for a ReadIndex.
2. A second request arrives while the first is being proposed. So an ID enters the leader's table at arrival, before
   the lookup, and leaves it only after its result is readable.
3. The gateway's first try is delayed in the network, its second try is refused, and then the first is accepted. No
   leader can know this. Submit returns "not leader" only when it has proposed nothing, and after any other failed
   try the gateway turns a refusal into 503.

Two more answers need a confirmed leader. A 202 from a deposed leader can follow a 200 from its successor. And
"your report is superseded" from a deposed leader makes the host drop the only result of a current run, which
loses the invocation for good.

## A slow scheduler

Refusing whenever placement is slow would turn each scheduler failover into 429s on a fleet with free slots.
Always accepting would remove admission control exactly when the cluster is overloaded. After half of the deadline
the leader accepts without a slot, up to 256 invocations and only if no scheduler has refused for a second. The late
placement is then used, at the cost of one more commit.

A fixed half was wrong on separate machines. With a round trip of 2 to 4 ms, placement took 10 to 14 ms and the
commit 8 to 16 ms with a long tail, and 8.6% of a 20,000-start burst got 503, while only 315 invocations were accepted
without a slot. The wait now shrinks by a TCP-style bound on recent commit times, down to 2 ms, so the commit overlaps
the placement. Simulated alone, with log-normal times (medians 11 ms to place, 9 ms to commit) and 20,000 requests:

| Wait for a slot | Undecided after 38 ms | Accepted without a slot | Start p50 | Start p99 |
| --- | --- | --- | --- | --- |
| Half of the deadline | 700 | 535 | 25.9 ms | 52.2 ms |
| Adaptive | 237 | 5,163 | 26.8 ms | 52.0 ms |
| Either, if placement were instant | 1 | 0 | 14.5 ms | 25.4 ms |

The last row shows that this is only a fallback: the large gain is a slot that is reserved ahead of the request.

## Waiting for a slot

When a host with 200 runs dies in a full fleet, 200 pollers would load the scheduler just when it is busiest. One
queue for each version probes with a single invocation, and each success releases two more. In the simulation, 8 s
of waiting take fewer than 120 placement calls, and all 200 run within 200 ms of a host's return.

## Refusing large events

Under overload with 1 MB events, each refused event first travelled to the leader, at 430 Mbit/s from each gateway and
ahead of other functions' small requests. A gateway cannot refuse by itself, because only the leader knows whether the
ID exists. After a refusal it now offers the hash. The leader runs the whole admission on the offer and holds the slot
while it asks for the event. Cancelling the slot and admitting the second request afresh would be simpler, but wastes a
restore and lets another offer take the slot.

`burst bench overload --duration 12s --state-mb 8`, seeds 1 to 3, alternating, on a 32-core machine with a load
average above 100 from other work:

| | Events sent at once | Offers |
| --- | --- | --- |
| Bytes on all links | 1.7, 1.7, 1.6 GB | 550, 538, 544 MB |
| Decision p50 | 20.2, 21.6, 17.6 ms | 5.2, 4.9, 6.1 ms |
| Decisions over their limit | 94, 107, 54 | 7, 4, 14 |
| First responses of 503 | 148, 118, 81 | 56, 58, 71 |

A saturated store also went on starting work for requests that had already got 503. It now drops those that lose their
caller before placement. We have not measured that change.

## Adoption

A new leader cannot tell which inherited records were released, so it repeats every release. At first it sent them
all at once. They now go out at 1,600 a second for each shard, newest first, because a record that missed its release is
among the newest. With 16,000 unfinished invocations on four shards and all stores in one process on two cores, the
slowest of the first 300 decisions after a failover took 162, 33 and 11 ms before, and 6, 10 and 4 ms after
(alternating runs on a busy machine). A first attempt at this measurement showed no difference; it began only after
the test harness had confirmed every new leader, which was probably too late.

## A leader that cannot reach a live host

Leases are renewed through schedulers, so a host that only one store cannot reach keeps its epoch and goes on getting
that store's placements. Their releases and results waited until the partition healed.

| Option | Verdict |
| --- | --- |
| End the host's epoch through the catalog | Safe once the lease has run out, but it reruns the healthy work of every other shard. One store with a bad link could end the whole fleet's epochs. |
| Move the shard's leadership | Costs 503s for one host's sake, fights the leader balancing, and oscillates when each replica misses a different host. |
| Relay through another store | Stores already have connections to every host, but it fails when the host reaches no store, and such a host still holds its lease. |
| Relay through the cell's schedulers (chosen) | A scheduler that placed the invocation has just talked to both ends. No rerun, and no new state in the ledger. |

Both calls were already idempotent and fenced by their contents, so the coordinator did not change: the relay is a hedge
in its driver and in the host. The first version tried the schedulers in turn. In the documented layout a scheduler shares
a machine with a store, so it can be behind the same partition, and every call would then have waited 3 s for it. They are
now asked together.

Real processes in network namespaces on one shared 32-core AMD EPYC: three nodes with the store, scheduler and gateway
roles, `--failure-timeout 500ms`, and one host. The host's packets to one of the three were dropped for 10 s, once for each,
at 20 invocations a second. One run of each commit:

| | Invocations | Over 1 s | Slowest | Slowest of those sent after 3 s | Reruns |
| --- | --- | --- | --- | --- | --- |
| Before | 194, 195, 194 | 61, 63, 65 | 10.2, 10.3, 10.6 s | 7.7, 7.6, 7.6 s | 0 |
| With the relay | 195, 193, 194 | 16, 16, 13 | 2.4 s each | 0.02, 0.02, 0.01 s | 0 |

The 2.4 s are two hedge delays. The delay cannot be much shorter, because a host may hold back its answer to a release
for a second.

## Expiry

Results are keyed by time bucket, so expiry is one range deletion. The price is one lookup for each live bucket, so
a bucket covers half of the retention time: three lookups, 1.5 times the disk. Bucket times from the leader's wall
clock were the obvious design, but one leader with a clock in the future would delete every result. The leader
commits elapsed monotonic time instead.

## What the simulation found

Its first run failed at seed 1. After a ReadIndex the coordinator answered "accepted" from its own table, although the
result had been applied and only its callback was pending. We had assumed that nobody could have seen that result
yet; a read whose storage lookup is slow can. The coordinator now asks the ledger after the confirmation. The same
change made the simulated ReadIndex wait for apply, as the real one does.

To test the checker we removed one safeguard at a time:

| Removed | First failing seed |
| --- | --- |
| Confirmation before a refusal | 1 |
| Confirmation before a 202 for a known ID | 1 |
| Confirmation before "superseded" | 1 |
| Waiting for the epoch's end after an unanswered release | 2 |
| The fence on moves | 4 |
| The fence on completions | 96 |
| Highest generation wins | 1 |
| The cap check at apply | 16 |
| Counting inherited records as tokens | 1 |
| No recall during a token request | 2 |
| The order of token statements | 2 |

The fence on completions at first survived all 100 seeds, because simulated hosts stopped reporting when they died
and the coordinator checks the assignment too. Hosts that lose their lease but still report now expose it.

Seeds 1 to 6,000 then passed: 1,663,446 acceptances, 468,782 adoptions by a new leader and 364,468 reruns, in about
300 s of one core.
