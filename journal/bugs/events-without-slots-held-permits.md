# Events without a slot held their function's permits

**Found by** an independent tester (a model). Another function's events filled their part of the slots. A function with a cap of 4 had 40 events, of which one ran, and 97 of 100 sequential requests got "max concurrency". ebdd70f1 has it too.

**Causes**

1. An event takes a permit and then waits up to 250 ms at a scheduler. An arrival outranked it only among the waiters, and gives up after 17 ms.
2. A recall for any ranked waiter voided the grant that an arrival's shard was receiving. That is right for a call, but events have ranks too. I found this one only because the first fix still left 45 of 50 simulated arrivals refused on 12 shards.

**Fix.** An arrival, or a recall for one, ends the oldest placement of an event or retry that has had no answer for 5 ms, as a refusal would. A recall for an event leaves an arrival's grant alone.

| Not chosen | Why |
| --- | --- |
| Get the slot before the permit | A scheduler would restore sandboxes for up to eight events of each shard, beyond the cap. |
| Capped events do not wait at the scheduler | They would lose their turn among the functions to those without a cap. |
| Preempt a placement of any age | Below the cap too, most arrivals cause a recall, and each would waste a restore. |

A due retry keeps its permit until a scheduler has refused it once. My first version preempted it too, and the next tester saw by reading that arrivals could then starve it behind a slow scheduler, which the simulation confirmed.

**Cost.** A preempted event may lose a restored sandbox, and asks again. Stores of ebdd70f1 ignore the recall's new field.

**Tests.** `TestArrivalTakesThePermitOfAnEventWithoutASlot` and `TestArrivalsLeaveADueRetryItsPermitWhileTheSchedulerIsSlow`. The tester's case has 100 of 100.
