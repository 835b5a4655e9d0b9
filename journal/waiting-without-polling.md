# Queues that wait without polling

**Status:** built. It replaces the long polls of [the durable queue](durable-queue.md).

## Problem

120 functions with waiting events [saturated the stores](bugs/waiting-backlogs-saturated-the-stores.md). The aim: waiting costs a constant for each shard, and all other work is in proportion to the starts, which the pacer limits.

## Watermarks

| Option | Verdict |
| --- | --- |
| Longer polls | 12,000 open calls for 1,000 functions, each with two goroutines, and a silent shard is found late. Not built. |
| A feed of every change | Each start goes to 11 shards, whether or not they wait. Not built. |
| **One request at a time between two shards, with the waits and the reports of all functions** | A wait is named once, and reported once. |

A new term in a response repeats all waits. A deposed leader can still take a report, so each heartbeat repeats 16 waits in turn, which heals any loss without rules about terms.
At cluster version 7 the same interface is served by the old polls, so the cost falls only after the upgrade is finalized.

## Permits and slots

Waking a shard when a permit becomes free needs the holder, the owner and the waiter to agree across changes of leader, and still a poll as the safety net. I kept the polls and gave each kind one rate for the shard, with the functions taking turns.
A function with short runs would then wait 8 s behind 1,000 others, so it also gets a turn in a second line whenever its wait has tripled.
That [left permits idle](bugs/free-permit-awaited-a-poll.md), so the owner now also wakes the next shard, as a hint that needs no agreement.

| Variant | Calls in 10 simulated seconds: 200 functions at a cap of 2 without slots, 4 shards | Stores' cores with 1,000 such functions |
| --- | --- | --- |
| Turns every 8 ms, and an own timer at each doubling | 22,032 | 2.9, beside tests on the same cores |
| A grant that finds no slot does not restart the quick polls, and the timer has turns too | 21,389 | |
| The same, with events' turns every 32 ms | 5,523 | 1.4 |
| **8 ms for each waiting function, up to 32** | 5,925 | 1.5 |

I had blamed the restarted polls, but the constant itself was too high. A fixed 32 ms failed three tests, because a lone function lost throughput and order.

## Figures

All nine nodes and the client shared 4 cores of a 32-core virtual machine whose load was 60 to 130, with their data on a tmpfs. Each figure is from one run. There were 200 slots, and each function had 30 events of 20 s.
The other function got 50 requests a second.

| Beside | Stores' cores | Answered at first try | p99, ms |
| --- | --- | --- | --- |
| Nothing | 0.30 | 1,500 of 1,500 | 15 |
| 1,000 functions at a cap of 1 | 0.67 | 1,500 | 16 |
| At a cap of 2 | 1.50 | **1,045**, with 454 refusals for slots and one 503 | 19 |
| Without a cap | 0.45 | 1,499 | 42 |
| The cancellation of a million events | | 2,000 of 2,000 | 10 |

With the fixed 32 ms, the three rows had 1,499, 1,497 and 1,500. So the goal of 99.9% is **missed at a cap of 2**, by an [open bug](bugs/rejected-event-takes-the-room-for-arrivals.md).
The first run at this size had nearly only refusals, for [another cause](bugs/events-of-many-functions-filled-the-slots.md). The cancellation saved 17,000 errors in 40 s, at the pacer's lower bound, because other programs kept the cores busy.
