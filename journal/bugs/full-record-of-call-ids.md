# Failed calls that filled a retry's record

**Found by** an independent tester (a model) of the calls, by reading. A unit test showed it; it was not run on a cluster.

**Symptom.** An asynchronous caller had 1,000 failed calls, over any number of retries. The ID of its next successful call was not recorded. Once that result had expired, the
retry made the call under a new ID, so the callee's idempotency key changed. A full record also lost the mark of a lost run.

**Cause.** IDs and both kinds of mark shared one limit of 1,000 entries.

**Fix.** Each kind has its own limit. The entries are unchanged, so stored records mean what they did.

**Tests.** `TestFailedCallsLeaveTheRecordToSuccessfulOnes` and `TestFullRecordTakesMarks`, which both failed without the fix.

**Cost.** A retry's record can take 100 kB in place of 50.
