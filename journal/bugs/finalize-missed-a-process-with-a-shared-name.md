# `burst finalize` missed an old host that shared its name with a store

Found by an independent tester (a model). Two processes on one machine both had its name, and only the store's was upgraded. The finalization succeeded, and every host exited.

**Cause.** Versions were kept by name, and the last role overwrote the others.

**Fix.** A name has the lowest version of its processes, in the finalization and in the status.

**Test.** `TestStoresRollBackUntilTheUpgradeIsFinalized`.
