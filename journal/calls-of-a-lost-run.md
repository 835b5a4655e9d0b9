# A retry charged again under another ID after a lost run

**Found by** an independent tester (a model) of the change to calls' identities.

**Symptom.** An `Event` caller charged and lost its host. Its rerun failed before that call, and the retry came after the charge's result had expired. 4 of 4 orders were
charged under a second ID.

**Cause.** Only a run that reports a failure adds its IDs to the record, so the lost run's call looked like one that was never made.

**Fix.** A rerun marks its round in that list. In later rounds, a call takes a marked round's ID unless that is known to have failed, or its own round's ID is known.
The mark counts only from the next round, because a rerun must derive the IDs that the run before it did.

**Tests.** `TestRetryKeepsTheIDOfAnExpiredCallOfALostRun`, `TestRerunOfARetryKeepsTheIDsOfItsRound`. The tester's case now charges 0 of 4 twice.

**Cost.** Two more reads for each call of such a retry. A call whose failure has expired runs again under the ID that failed.
