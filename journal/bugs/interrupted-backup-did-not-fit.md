# A backup during which stores restarted did not fit when restored

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After three restarts the file had 1,271 MiB and not 501. A store that had used 547 MiB could not be restored onto 1,003 MiB.

**Cause.** After a leader's failure a backup writes all shards again. The restore imported every copy, and left the deletion of the earlier ones to the store's first start.

**Fix.** A repeated header deletes and compacts the records and payloads of that group and of those after it. The first releases repeated only the group that had failed, which the same rule covers. Existing files gain from it.

**Test.** `TestRestoreKeepsNoSpaceForEarlierAttemptsOfABackup`.

**Limit.** The file still holds every attempt.
