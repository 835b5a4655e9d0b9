# Two restores of one backup issued the same change and token IDs

**Found by** an independent tester (a model), as a lead. A revocation that was meant for a token of the first restored cluster could hit another token of the second.

**Cause.** A restore raised the counter by a constant, since every store must write the same bytes.

**Fix.** The restore also sets a flag, and the first change of the restored cluster adds the time of its command, in milliseconds. The IDs of two restores can meet only if the earlier one has issued more than one in each millisecond in between.
IDs then have 13 digits. A JSON number holds those of 5,000 restores in sequence.

Deriving the step from the cluster's random ID needs no clock, but a later restore could then issue lower IDs than an earlier one, and the state machine does not know that ID.

**Test.** `TestTwoRestoresOfOneBackupIssueDifferentChangeIDs`.
