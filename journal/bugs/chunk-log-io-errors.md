# I/O errors in the chunk log

Independent testers (models) of the durability path and of the operator's tools found these cases.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| One bad sector made a store exit at every start. | `Open` tolerated a wrong header, but not an unreadable one. | The scan of that segment ends there, and repair restores the rest. [Later](chunks-behind-a-damaged-header.md) it learned to search on. | `TestBadSectorHidesOnlyTheRestOfItsSegment` |
| After a failed sync and a restart, a deploy was acknowledged on chunks that the next power loss removed. | The kernel kept the pages as clean and had reported the error to the earlier process. Verification read them from memory. | `OpenIndexed` drops each segment's cached pages. | `TestOpenIndexedDropsCachedPages` |
| A failed sync during a rewrite lost a sole store's live chunks, on a build with a short grace. | The index pointed at the new copies, the failure removed those, and the next collection deleted the old segment as empty. | A failed rewrite points the index at the old copies again. | `TestFailedSyncDuringARewriteLosesNoChunk` |

All three cases were rerun and pass. Truncating a segment after a failed sync was rejected: for a segment of an earlier process, the log does not know how much is durable.

An I/O error may pass, so it is no evidence that a chunk is gone. Collection therefore keeps a segment that had one until the audit finds every
version complete. `pwritev` is now repeated after `EINTR`, which was found by reading and has no test.

## Cost

A restarted store reads its chunks from the disk, not from the page cache.
