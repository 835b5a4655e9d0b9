# A rerun was suspended in its own probe, for ever

**Found by** an independent tester (a model).

**Symptom.** An order's calls had waited 64 s in queues, and it then made a query beside a call. Its retry ran once a minute, 9 times in 506 s, without a result and without using an attempt.

**Cause.** The probe lasted for the recorded run's whole age, and counted as a call without progress. The run was suspended before the probe ended, and the next run began the same probe.

**Fix.** A withheld answer never counts as blocked, because the journal bounds it. The probe also ends at the call's recorded age once the query has been repeated, so the tester's retry takes 2 s.

**Tests.** `TestLongProbeIsNeitherBlockedNorALossThatARerunAvoids` and `TestProbeEndsOnceTheRunHasMadeTheWriteEarlier`.
