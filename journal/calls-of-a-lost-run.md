# A retry charged again under another ID after a lost run

**Found by** an independent tester (a model) of the change to calls' identities.

**Symptom.** An `Event` caller charged and lost its host. Its rerun failed before that call, and the retry came after the charge's result had expired. 4 of 4 orders were
charged under a second ID.

**Cause.** Only a run that reports a failure adds its IDs to the record, so the lost run's call looked like one that was never made.

**Fix.** A rerun marks its round in that list. All later rounds continue that round's sequence of IDs, from the first that no shard knows.
The mark counts only from the next round, because a rerun must derive the IDs that the run before it did.

A first fix chose the round for each call. An independent tester (a model) of it got three charges for two calls, with nothing expired: the rounds were mixed,
and the next one read past a success. The property test then drew a lost run and expiry only apart; it now draws them together.
With two lost runs and expiry, the same tester got the ID of a failed call again, so the list also marks the failures that a run has seen. Another tester then showed that a
rerun skipped its own round's failure and paid twice, so only marked failures are skipped in such a sequence.

**Tests.** `TestCalleeSucceedsOncePerNeededCall`, `TestRetryKeepsTheIDOfAnExpiredCallOfALostRun`, `TestRerunOfARetryKeepsTheIDsOfItsRound`. The tester's case now charges 0 of 4 twice.

**Cost.** In such a retry, a failure that only a lost run saw costs one more retry, or runs again under the same ID once it has expired.
