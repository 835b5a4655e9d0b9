# A concurrent query kept a release from being recorded

**Status.** Fixed at cluster version 8 for a timer that expires 0.25 s or more after the last reply, if the recorded writes before it were replies. Otherwise open.

**Found by** an independent tester (a model).

**Symptom.** A handler made a query 0.6 s into its payment, and released the seat when a timer of 1 s expired. The rerun got the answer after that query, and sent a ticket.

**Cause.** A further write beside an open call was recorded only at three times the age of the last one.

**Fix.** Writes that follow no input have a threshold of their own, and a different write that follows one does not repeat them. [The decision](../replay-without-causing-timeouts.md#after-a-second-test) has the numbers.

**Tests.** "expired open timeout beside steady queries" and "beside a query of uneven latency" in `TestRerunRepeatsTheReleaseAfterAnExpiredTimer`. `TestTimerJustAfterAConcurrentReplyIsReplayed` is an expected failure.
