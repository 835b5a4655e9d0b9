# A stalled disk went unnoticed while every event was large

Found by an independent tester (a model): 15 of 39 IDs were not accepted for up to 45 s. Any small event ended it.

**Cause.** Leader and follower both waited in the payload's write, before any write of the log, and only those counted.

**Fix.** The same as for [a disk without inodes](store-without-inodes-kept-leading.md).

**Test.** `TestStoreThatCannotWritePayloadsHandsOverItsGroups/stalled_disk`.
