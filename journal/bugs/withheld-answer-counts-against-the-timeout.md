# A withheld answer counted against the timeout

**Found by** an independent tester (a model).

**Symptom.** A handler with a timeout of 3 s gave up on two queued calls after 2 s each. After a lost host, 3 of 3 charged orders saved `Platform.ReplayDiverged`.

**Cause.** The time in the queue had not counted in the first run. The rerun's answers were withheld so that the same timers expire, but only a probe stopped the clock.

**Fix.** Every withheld answer stops it. That time makes no error provisional, because each rerun would wait as long.

**Test.** `TestRerunAfterAnOptionalCallStopsItsClockAndDoesNotDiverge`.
