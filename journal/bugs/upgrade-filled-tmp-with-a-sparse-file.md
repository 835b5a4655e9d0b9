# After an upgrade, a snapshot with a sparse file could not start

Found by an independent tester (a model), before a release had it. A function of the previous release had a writable, sparse file of 1 GiB in `/tmp`. Once its host was upgraded, every
invocation saved `Platform.AttemptsExhausted` with "no space left on device". So did one with a sparse file of 450 MiB beside 78 MiB of data.

**Cause.** A restore had begun to copy every large writable file, and the overlay fills the holes. Only new snapshots store a sparse file as extents.

**Fix.** A capture marks its large files as dense, and a restore copies only those and, as before, the mapped ones. An earlier snapshot thus starts as it did, at the same cost,
and keeps its stale mappings until the next deploy. An earlier host ignores the mark.

**Test.** `TestSparseLargeFileOfAnEarlierReleaseIsNotCopiedAtTheStart`.
