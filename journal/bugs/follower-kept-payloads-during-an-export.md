# A follower that exported a state kept every new payload

**Found by** an independent tester (a model), by reading. It was reproduced in the package's test cluster.

**Symptom.** A store that loses a leadership during a backup goes on exporting. Until the backup ended, it deleted no file of that shard's large events, however short their lives.

**Cause.** An open view keeps every file that is not marked as newer than the view, and only a leader's proposal set that mark.

**Fix.** Every replica marks the payloads of the entries that it appends. They are not applied yet, so no open view has them.

**Test.** `TestExportKeepsOnlyThePayloadsOfItsViewOnEveryReplica`.
