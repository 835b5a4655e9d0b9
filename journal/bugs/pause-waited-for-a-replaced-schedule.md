# A pause waited for the due times of a replaced schedule

**Found by** an independent tester (a model), by reading [the fix that keeps those due times](change-of-a-schedule-dropped-due-times.md). The simulation reproduced it. It was never released.

**How it showed.** After a long outage, or the restore of an old backup, a function gets another schedule. Its `pause`, `cancel --queued` and deploys then took effect only when every shard had enqueued all missed due times, with one commit for each.
Meanwhile those ran, which is what the operator was trying to stop.

**Cause.** An entry is a function's whole state, so each later one had the new schedule too, and waited as the first did.

| Option | Verdict |
| --- | --- |
| Let an entry with a pause or a cancellation pass | It drops the due times again. |
| Commit the pause with the old version first | The command would still wait for its acknowledgement, and a shard would have a state that the catalog never had. |
| **Keep the replaced schedule in the ledger** | Built. |

**Fix.** A leader that is behind marks the entry. The ledger then saves the old expression with the time of receipt, and leaves the cursor. The walk takes each due time from the schedule that applied at that time,
and the first due time after a schedule's end deletes it. The mark is in the command, so earlier logs apply as before.

**Tests.** `TestPauseDoesNotWaitForTheDueTimesOfAReplacedSchedule` and `TestEndOfAScheduleDropsTheDueTimesOfThoseThatItReplaced`.

**Limits.** It needs cluster version 8, so a change still waits before `burst finalize`. It also still waits for a confirmed clock.
