# One sync of a host's files stopped it from storing versions ahead

Found by an independent tester (a model). It came with [the paced write-back](../paced-write-back.md).

**Symptom.** Two hosts stored a version of 300 MB in 2 to 6 s. After one `sync -d` of their files they had not finished it, or the next one, when the script gave up after 25 or 60 s.

**Cause.** A piece whose pages are already clean takes microseconds, and became the estimate of the idle disk. The pause after a real piece is its time multiplied by its ratio to that estimate, so it rose
towards its limit of a second for each MiB. The estimate recovers by 1% a piece, and storing ahead waits for the backlog. The kernel's own write-back cleans pages too.

**Fix.** A piece under 100 µs is no measurement, and any other lowers the estimate by a tenth at most, since it may have been partly clean.

**Rejected.** A floor alone: a disk that needs 5 ms for a piece would still pause 250 ms after each. Asking `cachestat` for the dirty pages needs Linux 6.5.

**Test.** `TestWriteBackKeepsItsPaceAfterCleanPieces`.
