# Deep recursions can stall in a small cell that has free slots

Open. Found by an independent tester (a model) of calls between functions. A side effect of 4616355.

**How it showed.** On two hosts of 32 slots, four parallel invocations of a function that calls itself 10 deep (44 slots) deadlocked in 5 of 6
runs, and finished correctly at their second attempt after 75 s. Two invocations took 0.4 s. 18cb0f2 finishes the four in 0.8 s, and stalls at
eight of depth 15. docs/operations.md promises chains this long only from 120 slots, which held.

**Cause.** `hasRoomForRecursion` (internal/scheduler/policy/callers.go) subtracts `otherCycleSlots` even if no other recursive function exists.

**Suggested fix (not tried).** Subtract them only while another cycle is deployed. A cycle that is deployed during a runaway recursion would
then find no slots kept for it.

**Test.** `TestParallelRecursionsThatFitInASmallCellDoNotDeadlock`, an expected failure. Its control with two recursions passes.
