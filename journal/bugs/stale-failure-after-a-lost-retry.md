# A retry whose host dies can get an earlier failure of its callee

Found by an independent tester (a model) of calls between functions. A regression of efb0ba1: 18cb0f2 does not have it.

**How it showed.** An event with one retry timed out during its call to `payment`, which then failed unseen. The retry's host was killed
before it called. The rerun got the saved failure, `payment` did not run again, and the old error became the event's result: 4 of 4, and
0 of 4 without the kill. Nothing was charged twice.

**Cause.** After a lost run, `isReplaced` (internal/host/calls/rounds.go) skips an unmarked failure only if its replacement exists. A run
that was lost before its call has made none, so it looks like a run that reused the ID and saw it fail.

Another tester showed the same after the loss of the first run.

**Fix.** A saved failure [names the round that submitted it](charge-of-a-failed-callee.md), so nothing is inferred from lost runs.

**Test.** `TestRerunOfARetryRepeatsACallThatFailedAfterItsCallerTimedOut`.
