# A restore's chunks had no owner until its first start

**Found by** an independent tester (a model) of the stores, as a lead.

**Symptom.** After `burst restore` onto a running cluster's prefix, that cluster was still the sole owner: the restore had no owner object. Only that was observed.
That the cluster would then collect the restored chunks of versions that it no longer had was read from the code.
A restore to a bucket that stopped answering also ran on without a message.

**Cause.** A restored cluster gets its ID, and wrote its owner object, only at its first start. Each of a chunk's 25 tries could wait for a minute.

**Fix.** Each store's restore writes `owners/restore-RANDOM` before its first chunk, and keeps the name in its data directory. The store deletes it once its cluster is an owner, and a failed restore does too.
A sweep writes its lock before it lists the owners, and a restore writes its owner before it lists the locks, so one sees the other. A name derived from the backup was rejected, because two
restores of one backup would share it.

A restore fails after 90 s without an accepted chunk. A deadline for the whole restore would fail a large one on a slow link.

**Tests.** `TestSourceDoesNotCollectTheChunksOfARestoreThatHasNotStarted`, `TestRestoredClusterReplacesTheOwnersOfItsRestores` and `TestImportFailsWhenTheBucketAcceptsNoChunk`.

**Cost.** A restored store that never starts stops collection until an operator deletes the object, which the status names.
