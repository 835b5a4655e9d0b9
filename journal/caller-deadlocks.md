# Callers that deadlocked on slots and memory

## How it showed

Independent testers (models) of the checkout and of request histories saw accepted callers wait for callees that could never start, and save `Sandbox.Timeout`.

| Trigger | Failed | Cause | Fix |
| --- | --- | --- | --- |
| The active scheduler is killed | 33 of 48 | A function counted as a caller only after a request to that scheduler. | It counts from the hosts' reports. Runs of unknown versions count as callers. |
| The emptier of two hosts is drained | 22 of 22 | The room for callees was on that host. | A draining host takes an accepted call while callers leave the others no room for it. |
| 24 of 32 slots in four cells are reserved | 20 of 20 | Each cell had two slots, and gave both to the first two levels of a chain. | If no cell has four slots, the cells hold the levels in turn. |
| A callee of 500 MB on hosts of 1 GiB | 43 of 43 | Callers left a part of their own bytes, summed over the cell. | A caller starts only where one chain of its callees still finds hosts. |

Keeping the spare slots on every host would also cover failed hosts, but leaves a host of 6 slots room for 2 callers. Callers that lose their room with a host, or whose chains are
longer than the cell has levels, now [run again](bugs/callers-charged-for-the-platform.md) and save no timeout.

The first memory rule checked the cell as a whole, and assumed that the caller would start on the emptiest host. A test with two callees of 600 MB showed that placement can choose the other.
The same test found that a large callee which calls was charged its own size for each of its small callers.

## Tests

In `scheduler/policy`: `TestStandbyCountsTheCallersThatItDidNotPlace`, `TestDrainingHostTakesCallsOnlyWhileCallersFillTheOthers`, `TestCellsWithFewUnreservedSlotsHoldAChainTogether` and
`TestCallersLeaveAHostWithMemoryForEachDeeperCall`. The testers' three scripted cases were rerun and pass. The reservation's case had no script, and is covered by its test alone.

## Cost

A drain can last until the callers that were running have ended. Fewer callers may start when memory is short: 33, 34 and 43 in three runs of the tester's case, against 43 before. A caller's credit may scan the cell's
hosts once more.
