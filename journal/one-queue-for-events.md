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

An Event takes three commits and not two, waits for the other shards' watermarks, yields to synchronous requests, and expires after `--max-queue-age`. Its 202 names no version. The checkout's CPU time was not measured.
