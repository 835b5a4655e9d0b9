# A store that had read corrupt chunks did not verify the rest

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 5 MiB of a running store's segment were zeroed. A backup's reads met 146 of about 280 corrupt chunks, only those were repaired, and the status said
fully replicated. After the same fault on the other two stores, the version was lost.

**Cause.** A corrupt read removed its chunk and raised the generation. The checks that followed asked only the index, and the store counted as scrubbed until it restarted.

**Fix.** Every corrupt read, including one of a compaction or of a scrub, requests a scrub. The store counts as scrubbed only after a whole pass that began after the last one.
Scrubbing only the affected segment was rejected: a fault of the disk or the file system does not end at a file's boundary.

**Test.** `TestOneCorruptReadRepairsEveryChunkOfARunningStore` kept 1 of 100 chunks without the fix.

**Cost.** After a corrupt read the cluster is not fully replicated for one or more passes at up to 256 MiB/s, and a start with damage takes two passes instead of one.
Damage that no read has met still waits for the daily scrub.
