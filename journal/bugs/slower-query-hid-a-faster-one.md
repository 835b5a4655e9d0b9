# A slower query hid a faster one, and a rerun confirmed a released seat

**Found by** an independent tester (a model) of [the new probe](../repeating-the-wait.md). It was never released.

**Symptom.** A timer covered the second of two queries and a payment. The rerun's first query was slow and its second fast. It sent the ticket in the 3 of 7 cases whose queries' lengths differed by a multiple of six.

**Cause.** Both queries had the same one of six sums, so the lead was zero.

**Fix.** An entry also has the time since the last write of each sum. A faster query can still be hidden if an equal one follows it under the same timer. Comparing the last eight writes by position was tried first,
but a concurrent write just before the call shifted them, and divergences without a timer rose from 11 to 29 of 10,024.

The tester's script then passed twice. With two more clusters on the same two cores, 2 of its 7 orders were still wrong, which was not traced.

**Test.** "expired long timer, slow query before it in a rerun" in `TestRerunRepeatsTheReleaseAfterAnExpiredTimer`.
