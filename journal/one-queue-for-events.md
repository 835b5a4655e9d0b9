# One queue for every Event

**Status:** built. [docs/queue.md](../docs/queue.md) has the contract.

## Problem

A handler's Event was a call without a slot: in memory, with its version fixed, and ahead of arrivals. So a pause, a deploy and a deletion each did something else to it than the manual says of the queue,
and 64 of them in a shard [stopped their senders](bugs/paused-mail-stopped-the-shop.md). Three exceptions for calls would have made a second queue. The Event now goes to the first, which raised three questions.

## When the queue is full

| Option | Verdict |
| --- | --- |
| The quota of other submits | A client that fills the queue, as a bulk job does, stops every sender. A tree of Events deadlocks: its runs wait for room, are suspended, and 64 suspended runs stop the promotions that would make it. The simulation showed both. |
| No quota, and refuse the arrivals that can reach a full queue | A bulk job for `payment` would refuse a shop that only calls it synchronously. |
| **Twice the quota, and none for a recursive function** | The deadlock needs a cycle of calls. The function's share of the disk bounds the recursive one. A suspended sender resumes below the plain quota, so it does not lose its attempts in races for one position. |

## The pace on a busy store

Beside synchronous requests, a store that is over half busy starts 20 events a second. A handler's Events had no such limit, and a steady 400 orders a second would have expired their e-mails after six hours.
The rate of handlers' Events is therefore a lower bound of the pace. Admission has already limited the requests that send them.

## Retries

A retry stays in memory with its version, and is placed as an event. My first version also ranked it as one for the permits of a cap, which let a flood of arrivals starve it:
`TestDueRetryGetsTheNextPermitOfAnyShard` failed. It now loses that rank only after it has held a permit and found no slot.

## Cost

An Event takes three commits and not two, waits for the other shards' watermarks, yields to synchronous requests, and expires after `--max-queue-age`. Its 202 names no version.

`burst bench checkout --cores 0-15 --only cluster`, four alternating runs each on 32 EPYC cores, with all fixes up to 4e8427a5, so no figure belongs to this change alone. No order had a wrong outcome.

| Runs in order | ebdd70f1 | 4e8427a5 |
| --- | --- | --- |
| Time that the machine's CPUs waited for their host, s | 266, 13, 16, 0.1 | 119, 14, 0.2, 2.4 |
| Goodput, orders a second | 26, 379, 373, 389 | 364, 375, 386, 393 |
| Overhead p99, ms | 4,016, 366, 517, 284 | 607, 642, 429, 285 |
| CPU for each order, ms | 92, 32, 34, 30 | 36, 32, 30, 32 |
| The stores' part of it, ms | 18, 7.6, 7.5, 7.1 | 9.3, 8.4, 8.2, 8.5 |
| **The ticket's Event, p50, ms** | 238, 14, 26, 11 | **532, 384, 220, 363** |
| Its p99, ms | 1,169, 103, 140, 40 | 2,110, 1,014, 716, 802 |

The first pair ran on a disturbed machine. The buyer's figures are within the noise. The stores use about 1 ms more for each order, and the ticket is sent about 0.3 s later during the step, though not before or after it.
That delay was [the pace](bugs/events-of-handlers-lagged-a-step.md), which no longer applies to these Events.
