# A restore onto a full disk never ended

**Found by** a reviewer (a model) who read the code.

**Symptom.** A backup of 206 MB, restored onto 100 MiB, waited for space without end. SIGTERM then made it panic, and left its files.

**Cause.** A restore opened the database as a store does, and a store repeats a write that lacks space.

**Fix.** The first operation that lacks space ends the restore, which deletes its files and names the cause. Pebble never gets the error, since it panics in a goroutine
of its own after a failed write of its manifest, and repeats a failed flush for ever. That operation and all later ones, with the reads of the backup, block until the process exits.

Comparing the free space with the file's size was rejected: the state is compressed differently, a backup can hold several copies of it, and quotas and other writers do not show.

**Test.** `TestRestoreOntoAFullDiskFails`, which timed out without the fix. The command was run on disks of 4 kB to 260 MiB, where chunks, logs and tables each
filled the disk first: it exited with 1 and left the directory empty. On 600 MiB it succeeded.

**Cost.** A restore no longer goes on when space is freed; it is repeated.
