# s3fs and filelock refused to work in every copy

**Found by** an independent tester (a model). A module-level `S3FileSystem` or `FileLock` got a `full` snapshot, and every invocation then raised "not fork-safe". A `multiprocessing.Process` failed in the same way.

**Cause.** They save `os.getpid()`, and raise when it differs. A copy has [a new process ID](../process-id.md), although it has lost no thread and shares no descriptor.

| Option | Verdict |
| --- | --- |
| Let `os.getpid` return the old ID | `tempfile`, bson and many others renew their state when it changes, so a loud error would become shared values. Handlers are also promised a new ID. |
| Overwrite every saved ID with the new one | The same for renewals. It was my first design, until I read the list of harmless draws. |
| Make a saved ID a barrier | Logging and most pools save one. For s3fs alone it would refuse the deploy of a function that only loads a large file at initialization, which works today. |
| List the classes, as for gevent | The next library fails again. |
| **Overwrite the IDs of the files that raise** | Chosen. Such a file does not rely on the change. A wrong guess leaves the library's own error. |

**Fix.** During initialization, all reads of one source file get one `int` object. If that is still referenced at the snapshot, the bootstrap parses the file, and looks for an assertion of equality with `getpid`, or a branch on
inequality that ends by raising. Each copy writes its ID into those objects, through `ctypes`; without that module they are a barrier. A real fork still fails the guard.

Of 145 files that name `getpid` in two environments of common libraries, the rule selects four: `process.py` and `heap.py` of multiprocessing and of billiard.

**What remains.** A dictionary no longer finds such an ID as its key. A guard is missed if it has no source file, is in another file than the read, or has another form. A module-level `psutil.Process()` also compares the start time, and was not changed.

**Test.** `TestProcessIDGuardsAcceptACopyAndStillRefuseAFork` fails without the fix, and the tester's script passes.
