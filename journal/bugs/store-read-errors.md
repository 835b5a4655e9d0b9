# Read errors and damaged blocks in a store's database

**Found by** independent testers (models) of the stores, the durability path and the operator's tools. Each case was rerun after the fix and passes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One unreadable sector stopped compaction for good, and the store grew while the state was healthy. | Pebble repeats a failed compaction, and only corruption was handled. | EIO in the background stops the store. It is not marked as damage, since the next start reads everything and finds out whether the error lasts. | `TestReadErrorInACompactionStopsTheProcess` |
| One transient EIO at start set an intact database aside, and a sole store then advised deleting it. | EIO counted as damage at once, and the kept database was never read again. | Verification is repeated once. While the replacement is empty, each start verifies the kept database and uses it again if it passes. | `TestTransientReadErrorAtStartLosesNoDatabase` |
| One changed bit in a block with a 6 MB event cost up to 3 minutes of CPU, during which the store kept leading or stayed down. | After a mismatch Pebble 2.1.7 tries 327,680 bit flips, each over the whole block. | The file system wrapper checks blocks from 128 KiB first, and returns Pebble's corruption error. | `TestLargeDamagedBlockFailsWithoutASearchForTheBit` |

Storing events in parts would also have avoided the search, but needs a new format and leaves the log's large entries.

**Cost.** The checksum of a large block is computed twice, and the wrapper relies on Pebble reading a block with one call. A transient EIO in a compaction costs a restart.
