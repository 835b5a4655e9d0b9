# Tests that were weakened or missing

Independent checkers (models) had listed these while comparing the tests of successive commits. None showed a bug in the product when it was restored.

## Restored or added

| Lost check | Test |
| --- | --- |
| The order of batches on three stores, dropped because a leader may hand over | `TestReplicatedBatchesGetTheirOwnResultsInOrder` checks every term up to its end, and every result, not only a batch's last. |
| Few stripes move when a host joins a cell of up to 8 | `TestJoinMovesOneShareInASmallCell`: under 1.2 even shares |
| Demand reports do not grow with the burst | `TestDemandReportsDoNotGrowWithTheBurst` also allows only 10% from 2,000 to 20,000 starts (91 and 96, simulated). The growth below that is by design; see [measured-placement.md](measured-placement.md). |
| A silent store costs a backup one timeout | `TestSilentStoreCostsABackupOneTimeout` |
| A failed deploy aborts its intent | `TestFailedDeployAbortsItsIntentAfterItsClientHasGone` |
| A stalled upload's error names the timeout | `TestErrorOfAStalledBundleNamesTheTimeout` |
| View changes are spread over time | `TestViewChangeIsNotSentToAllHostsAtOnce`, which failed 3 of 3 runs without the delay |
| `KillMode=mixed` | `TestServiceUnitSignalsOnlyTheNodeAtAStop`, which reads the unit and does not run systemd |

## Covered already

| Lost check | Test |
| --- | --- |
| All hosts fill within 600 ms | `TestHostsFillOneVersionEachWithin600Milliseconds` |
| A witness and deploys during an upgrade | `TestUpgradeByRestartUnderLoadLosesNothing` |
| A rollback that is repeated after a change of leader | `TestChangesTakeEffectOnceAndInOrder`, which repeats rollbacks without a version across reloads of the state |

## Not restored

- **`TestSlowCommitsOverlapPlacement`.** It required acceptance without a slot under slow commits. a3e5a88 removed that, because it overcommitted under overload, and
  `TestSlowCommitsAcceptNothingWithoutASlot` requires the opposite. A 20 ms scheduler with 32 ms commits gets a 503 at the gateway's deadline.
- **Queued large results refuse only their own function.** That queue is gone. `TestOneFunctionCannotTakeTheResultSpaceOfOthers` covers the space.
- **Returning a store to the previous release.** Upgrades restart the whole cluster, and `TestNodesOfDifferentReleasesRefuseEachOther` covers a mix.
- **The simulated cold limits of 150 and 500 ms.** They held for a model that predicted 20 ms where 217 were measured. Today's model gives 210 and 775 ms, and the limits of
  225 and 800 are within 8% of that. The goal of 150 ms is missed; the promise is 300.
- **The broken host's test retries a 429.** Once that host has taken itself out, four invocations do not fit the other's two slots, so the old expectation was wrong. A host tests
  itself only after a failed run, so the finding that the test waits for still proves that an accepted invocation reached it. The first two may get no 429. A 503, which a busy machine causes, is retried for all.
- **Debian 12's AWS CLI.** It sends no invocation ID, so its retries run a function again, as the manual says. CI does not run it.
- **Skips** for a kernel without cgroup v2, or before 6.3, depend on the machine. The tests of policy, residency and the cache were not compared line by line.

## Unexplained failures

None recurred on a machine with a load average near 200: `TestFreezingIsInvisibleToTheFunction` passed 30 of 30 runs, the replication test of large commands 3 of 3 under the race detector, and
seed 50 of `TestHistoryIsLinearizableUnderFaults` 3 of 3 with 20 faults. That does not confirm their explanations. The empty table after a power loss needs separate machines, and was not tried.
