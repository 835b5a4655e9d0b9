# A copy gave one file of /tmp the inode number of another

**Found** by reading, from the stated limit on saved file numbers. After initialization had created `b` and then `a`, each had the other's `st_ino` in every copy.

**Cause.** The restore created the files in the order of their names, and a tmpfs numbers them in the order of their creation.

**Fix.** The capture sorts them by number, and fills the gaps. [The decision](../file-ids-in-copies.md#the-inode-numbers-of-tmp) has the options and the cases that remain. Older snapshots need a new deploy.

**Test.** `TestSavedInodeNumberNamesNoOtherFileOfTmp`.
