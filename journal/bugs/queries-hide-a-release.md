# A concurrent query kept a release from being recorded

**Status.** Fixed at cluster version 8.

**Found by** an independent tester (a model).

**Symptom.** A handler made a query 0.6 s into its payment, and released the seat when a timer of 1 s expired. The rerun got the answer after that query, and sent a ticket.

**Cause.** A further write beside an open call was recorded only at three times the age of the last one.

**Fix.** The first gave writes that follow no input a threshold of their own, and missed a timer just after a reply. Now an entry covers every write beside an open call, and [a rerun repeats the wait](../repeating-the-wait.md) up to the last.

**Tests.** "expired open timeout beside steady queries" and "beside a query of uneven latency" in `TestRerunRepeatsTheReleaseAfterAnExpiredTimer`. `TestTimerJustAfterAConcurrentReplyIsReplayed`.
