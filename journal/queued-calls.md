# Queued calls and suspended callers

Status: chosen. It replaces probes, token reservations, verdicts about stalled caps, and reruns that a host holds for callees.

## Problem

A call at a full cap was refused and repeated, so it had no position. A failed caller waited on its host, kept its token, and probed for room.
Each fix added a mechanism, and five known issues remained: two on capped cycles, Event callers that accumulated, late callers that lost a
reservation of 0.5 s, and a verdict that came 0.9 s late.

## Design

- A call that lacks a token or a slot is accepted as `QUEUED`. An uncontended call still takes two commits, and a queued one three.
- A function has one queue for its tokens, ordered by class and due time: synchronous calls, retries and resumed callers; then Event calls; then arrivals.
  A recursive function is ordered by depth. Shards send their ranks to the cap's owner, which grants the lowest first.
- A failed or blocked run reports its unanswered calls, and the `Move` that records the failure makes the record `SUSPENDED`.
- Shards only ask, through `CheckCall`. A suspended caller polls its first pending call, backing off to 1 s. The poll continues through suspended
  callees, and so finds deadlocks. A queued call asks about its caller just before it takes its slot, and is cancelled if that has ended.
- 64 queued or suspended invocations of a function in a shard refuse the arrivals that can reach it. 1,024 of one depth refuse calls too.
  The first figure is the former bound on calls without a slot. Neither was tuned.

## Rejected by argument

| Option | Why not |
| --- | --- |
| The caller's shard sends cancellations | A change of leader loses them, and a lost run reports no calls. Sending them before the result cancels the calls of a run that may be lost. |
| A cancel command | `Complete` is already fenced by the assignment, and works in every state. |
| One limit on a queue's length | An Event tree fills it with invocations that block on their own calls. With a limit for each depth, the deepest level drains. |
| A capped caller keeps its token while it lacks a slot | The callers in the slots may wait for a deeper call that needs that token. It must lose its position too, or twelve shards' retries starve that call. |
| Every cycle of suspended callers is a deadlock | A handler may race a join against a slow call. A cycle ends only when nothing that it reaches can move, and a member with an answer runs first. |
| Every member of a cycle times out | One is enough: that with the greatest key. The others get its error as their answer. |

## What the simulation found

`TestSimulationOfCalls` ran before any I/O was written. Its 14 applications have capped cycles, recursion, opposite chains, Event fan-out and mutual joins.
Odd seeds lose messages, leaders and hosts, and every fourth restores shards that were copied at different times. It checks the cap on records and on live handlers,
one result for each ID, that everything completes, and each cancellation. Its handlers replay from saved results, and do not model divergence.

- With 200 seeds each, no cap was exceeded and nothing was left unfinished. The slowest drained in 32 simulated seconds, with a block limit of 2 s.
- **A full queue brought the old bug back.** With the limit lowered to 4, all callers whose calls were refused resumed at the first free position, lost the race,
  and saved their own timeout after five runs without any fault (seed 2).
- The first fix returns the attempt of a suspension that really waited. I guessed that this was enough, but in a busy queue the first poll often sees a free position (seed 26).
  Such a caller now also waits until the queue is half empty. All 200 seeds then passed.
- A restore can hold a queued call without its caller. The call is cancelled, which is the safe side.
- Under faults, handlers with a 0.3 s timer saved it 18 times among about 46,600 results of two applications, before the second fix. The model counts lost hosts toward the five runs, as the product does.

Reading `AmendRestored` explained an earlier lead, six reruns at once above a cap of 2: it used only the cap of each record's own version.

The first end-to-end test of mutual joins had no cap, and saved the handler's own `TimeoutError`: both handlers were running, so neither wait was lost time.

The simulated handlers at first used no attempt when they added a journal entry, which the host never did. Without that exemption, a caller that blocked in its last attempt saved
`Platform.AttemptsExhausted`. It is now suspended like any other.

## Costs

- Recursion deeper than its cap now completes, but each level beyond the cap costs the handler's own timeout on the call, or `--timeout` and a minute. A runaway
  recursion at a cap therefore lasts much longer than before. Removing the cap releases it.
- Event calls can starve while synchronous calls saturate the cap, until 64 of them in a shard stop the roots.
- A cancellation is saved only at the call's turn.
- Tokens are granted in order. Waiters for slots still take turns at the scheduler.
- Suspension frees the slots of runaway recursions, but their queued calls take them again, so three still stop a fourth.
