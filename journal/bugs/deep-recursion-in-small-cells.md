# Deep recursions stalled in a small cell that had free slots

**Found by** an independent tester (a model) of calls between functions. A side effect of 4616355.

**How it showed.** On two hosts of 32 slots, four parallel invocations of a function that calls itself 10 deep (44 slots) deadlocked in 5 of 6
runs, and finished correctly at their second attempt after 75 s. 18cb0f2 finishes the four, and stalls at eight of depth 15.

**Cause.** A cycle had 30 slots, but kept one for each of only 8 levels, so from depth 8 on no chain had a slot that the others could not take.

**Fix.** A cycle keeps as many levels as it leaves slots to other cycles, which is all 16 from 64 slots on. Each cycle may have one chain's slots, and what cycles
use beyond those has one common limit. That also leaves a chain to a third cycle from 128 slots on, and from 24 slots on no number of cycles stops other callers.

| Rejected | Why |
| --- | --- |
| Leave slots only while another cycle is deployed | A cycle that is deployed during a runaway recursion finds none, and eight of depth 15 still stall. |
| Leave a fraction of the free slots | The limit of an admitted chain then falls when another cycle starts, which can deadlock with non-recursive callers. |

**Tests.** `TestParallelRecursionsThatFitInASmallCellDoNotDeadlock`, `TestTwoRunawayRecursionsLeaveSlotsToAThird`, `TestTwoRunawayRecursionsLeaveSlotsToOtherCallersInASmallCell` and the seeded
`TestRandomCallGraphsDoNotDeadlock` fail without it. `TestRunawayCyclesLeaveSlotsInCellsOfEverySize` guards against the opposite failure. On separate processes, 4 recursions of depth 10
and 20 of depth 15 finish at their first attempt.

**Cost.** A recursive function gets fewer concurrent arrivals: 12 in place of 22 in 64 slots, and 38 in place of 52 in 128. In large cells it has 14 slots fewer.

**Left.** Three runaway cycles stop a fourth (`TestThreeRunawayRecursionsLeaveSlotsToAFourth`), and fewer do in smaller cells. Nothing is preempted and each admitted cycle needs a chain's slots,
so some number of cycles whose runs never end always stops the next.
A larger `maxOtherCycleCount` would only move that number, and take concurrency from every recursive function.

## Runaway events

A recursion by synchronous calls ends with its first caller's timeout, but one by `Event` calls can keep a backlog for hours. Those runs end, and the same cycles took each freed slot again.
An arrival or a queued event of a cycle now also leaves as many slots as that cycle has, up to a chain's. The cycles' shares then converge to equal ones, and leave a whole chain to a cycle without runs.
Calls keep their limits, so no admitted chain can deadlock. One cycle alone has the limit that it had; two or more that saturate a cell get up to 16 slots fewer together.

`TestRunawayEventsOfManyCyclesLeaveAChainToAnother` has up to 12 cycles, and fails without it. It did not run on a cluster. What is left needs runs that do not end, and so lasts at most for their timeouts, unless new ones keep arriving.
