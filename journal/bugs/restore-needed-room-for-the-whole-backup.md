# A backup of many stores did not fit on the disks that it came from

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Nine stores had 524 MB disks, each 44% used. Their backup had 578 MB, and all nine restores onto equal, empty
disks failed with "the disk lacks space for the backup".

**Cause.** Each restore wrote every chunk and every shard's records, and left it to the running store to delete the surplus.

**Fix.** `--stores` determines both placements, so a restore writes only the chunks and shards of which its store is a replica. It
still reads the whole file, and checks the SHA-256, the zstd checksum, each chunk's hash and that no group is missing. Every store
imports the catalog, because `--keep-access` is checked against it.

Filtering alone would have added a fault. One restored store used to supply every chunk, and now three stores that are left empty
can be all replicas of some. The store that draws the cluster's ID therefore waits, and logs their names.

The first limit, two empty stores, was wrong: it leaves some chunks one copy. Another tester (a model) then lost one disk of seven just after the start, and with it a version, in 2 of 3 runs. With one empty store, that did no harm.

The exception for three stores, each of which has the whole backup, was wrong too: Raft's groups reach the two empty stores before the chunks do. A third tester (a model) wiped the restored one
0.3 s after the first election, and no unfinished invocation succeeded, in 3 of 3 runs. The rule now holds for every number of stores.

**Tests.** `TestRestoreOfSixStoresWritesThreeCopiesOfEachChunk`, `TestRestoreImportsEachShardOnThreeStores`,
`TestRestoredClusterWaitsWhileTwoStoresAreEmpty`.

**Cost.** Only one initial store can be left empty. A shard's records are decoded only by its three stores, so only those refuse a
malformed record in a file with valid checksums; the cluster then does not start.
