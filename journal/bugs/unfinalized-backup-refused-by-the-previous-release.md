# The previous release refused a backup that omitted a lost payload

Found by an independent tester (a model), in a cluster that was upgraded and not finalized, and had lost one payload on every replica. The backup succeeded, and the rollback's restore failed.

**Cause.** Omitting a payload is a new form of the backup and of a state transfer, and was written without a check of the cluster version.

**Fix.** It is written from version 8 on. Until then such a backup fails, as it does in the previous release.

**Test.** `TestBackupOmitsNoPayloadBeforeTheUpgradeIsFinalized`.
