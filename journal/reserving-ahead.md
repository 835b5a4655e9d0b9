# Reserving slots ahead of arrivals

[Credits](credits.md) have replaced this mechanism.

## Problem

On 21 separate virtual machines (104 hosts, a round trip of 2 ms idle and about 4 ms loaded), a burst of
20,000 in 10 s had a median decision of 22 ms, and only 91% were accepted at the first try. Placement was
10 to 14 ms of that: store to scheduler to host and back, two round trips in series before the commit
could begin. On loopback the same path had looked free.

Wrong guess: waiting for the host's acknowledgement was meant to keep invocations away from dead and full
hosts. In that run hosts rejected 0 of 20,252 reservations, and 1,853 were answered unacknowledged anyway.

## Options

| Option | Round trips before the commit | Why not |
| --- | --- | --- |
| Wait for the acknowledgement | 2 | The problem. |
| Never wait | 1 | A silent host receives every placement until it is noticed, and each waits 3 s for the lease. |
| Commit first, place in parallel | 0 | Needs a second commit to fence the slot, and accepts before capacity is known. The ledger does this when placement is late. |
| Lease blocks of slots to stores | 0 | Stores would need the per-host cache view, which brings back stale views. |
| **Reserve ahead, for each version** | 0 | Chosen. |
| **Skip the wait for a host that just acknowledged** | 1 | Chosen, for requests that find no reservation. A silent host gets one invocation at most in this way. |

A reservation made ahead is an ordinary one, so the scheduler and the host did not change, and the
restore leaves the start path together with the round trips.

Only restores count toward the rate. Otherwise a client that calls one function in sequence would be
spread over a dozen new sandboxes.

## Result

One 32-core machine under other load, 16 hosts, 2,500 starts in 5 s: 2,462 of about 2,700 placements took
a reservation made ahead, and 25 expired unused. On one store, 86% of placements took under 0.25 ms. This
kernel has no `netem`, so the gain in latency could not be measured locally.

On 22 virtual machines with 128 hosts, 20,022 of the 20,200 invocations of a burst took one, and 99 expired.
The median decision fell from 22 to 9.3 ms and all were accepted at the first try. Raft and the ledger
improved between the same two runs, so that gain is not this change's alone.
