# A waiting store collected its chunks by another cluster's catalog

**Found by** an independent tester (a model) of the stores. The deletion showed only in a build whose grace was 5 s in place of an hour.

**Symptom.** The disks of one cluster started with the `--stores` of another, of which one store was down. In 2 of 2 runs they lost chunks of deployed versions.

**Cause.** A store that waits for a listed store is not yet bound to its cluster, so its router follows the listed ones. The collection took its roots from that catalog.

**Fix.** The collection begins once the database has bound the process.

**Test.** `TestStoreCollectsOnlyAfterItKnowsItsCluster` fails without that. With the short grace, the tester's script now loses nothing.
