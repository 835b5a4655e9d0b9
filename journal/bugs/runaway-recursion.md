# One recursive invocation that starved every other function

An independent tester (a model) of the guards invoked a function that makes three `Event` calls to itself. It held 40 of 40 slots, and another function got 429 for 97 to 100 of 100
requests. The room that callers leave halves with each level, and calls were exempt from the fair share.

Applying the share to all calls would deadlock recursion, because the deepest call may find only the slots that the share keeps. So the limits are built into the levels:

- Callers of every depth leave up to three slots, which are part of the fifth that they left before.
- The functions of a cycle together have all of their levels below the limit of other callers' arrivals.
- The runs of any other callee end without another of its own, so the fair share applies to its calls once it has half of a cell.
- What a competing caller leaves must be within the other callers' limit. Before, it left only slots that no caller could take.

`TestRecursionLeavesSlotsToOthers`, `TestCallersOfEveryDepthLeaveSlotsToOtherFunctions`, `TestOverloadedCallerLeavesRoomToOtherCallers` and `TestFanOutLeavesSlotsToOthers` show it.
In the tester's case the other function now gets 100 of 100.

A recursive function gets up to 18 slots fewer in each cell, and a caller that competes 5% fewer.

## Two cycles at once

Two separate cycles that ran away together each stayed within their own limit, and left room only to functions that make no calls. One limit for all cycles would let one runaway function stop every
other recursive one. So there are two: all recursive functions together have the limit that one had, and each cycle leaves the levels of another chain and three slots within it.

`TestTwoRecursiveFunctionsLeaveSlotsToOtherCallers` was the expected failure; it and `TestRunawayRecursionLeavesEveryLevelToAnother` fail without the fix. Neither ran on a cluster.
Two runaway cycles still stopped a third, and other callers in cells under about 40 slots. [A later rule](deep-recursion-in-small-cells.md) replaced these two limits.
