# After an optional call had timed out, every rerun diverged

**Found by** an independent tester (a model).

**Symptom.** A sequential handler gave up on an optional call, paid by a slower one, and stored the order. After a lost host, 3 of 3 charged orders saved `Platform.ReplayDiverged`.

**Cause.** A write was recorded each time the closed call's age had tripled, and had to be repeated at half of that age or later. The rerun got the payment's answer at once, so it was too early.

**Fix.** Only the first write after a closure is recorded, and any write after the same closure repeats it. In a journal of the previous release, one write after the closure repeats all of them.

**Tests.** `TestRerunAfterAnOptionalCallStopsItsClockAndDoesNotDiverge`, `TestJournalOfThePreviousReleaseWithAClosedCallReplays`, and three handlers of the model, which had diverged in 492 to 624 of 2,000.
