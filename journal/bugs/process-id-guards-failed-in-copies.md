# s3fs and filelock refused to work in every copy

**Found by** an independent tester (a model). A module-level `S3FileSystem` or `FileLock` got a `full` snapshot, and every invocation then raised "not fork-safe". A `multiprocessing.Process` failed in the same way.

**Cause.** They save `os.getpid()`, and raise when it differs. A copy has [a new process ID](../process-id.md), although it has lost no thread and shares no descriptor.

| Option | Verdict |
| --- | --- |
| Let `os.getpid` return the old ID | `tempfile`, bson and many others renew their state when it changes, so a loud error would become shared values. Handlers are also promised a new ID. |
| Overwrite every saved ID with the new one | The same for renewals. It was my first design, until I read the list of harmless draws. |
| Make every saved ID a barrier | Logging and most pools save one. |
| List the classes, as for gevent | The next library fails again. |
| Overwrite the IDs of the files that raise, through `ctypes` | The first fix, which kept `full`. I assumed that such a file does not rely on the change, but [filelock does](filelock-deadlocked-after-its-import.md). It also missed a guard in another file than the read. |
| Make the saved IDs of those files a barrier | `import filelock` alone saves one, and so would cost torch and huggingface_hub their mode. |
| **A barrier if the variable that holds the ID is guarded** | Chosen. It changes nothing in the program, so a wrong guess costs the mode, or leaves the library's own error. |

**Fix.** During initialization, all reads of one source line get one `int` object. If that is still referenced at the snapshot, the bootstrap finds what the line assigns, such as `self._creator_pid`. It then searches the file, and the others of its
package's directory, for an assertion that this expression equals `getpid`, or a branch on inequality that ends by raising. A match is a barrier. An `early` snapshot precedes the first read of the ID.

The match is by expression, because fsspec saves a harmless `cls._pid` for each class, and guards only `self._pid`. The heaps of multiprocessing and billiard are exempt: their import saves an ID, which `malloc` renews before `free` checks it.
A `psutil.Process` of the own process compares the start time, so that `is_running()` was false in a copy. It is a barrier by its class.

| Initialization (filelock 4.2, Python 3.13) | Mode |
| --- | --- |
| Imports filelock, psutil, fsspec, logging and both heaps; uses and drops a lock | `full` |
| Keeps a `FileLock`, `AsyncFileLock`, `ReadWriteLock`, `S3FileSystem` or `psutil.Process()` | `early` |

**Cost.** A function that keeps such an object loses `full`, even if no handler uses it. If its fallback would rebuild over 100 MB, the deploy fails until the object is dropped or the slower mode is requested.

**What remains.** A guard is missed if it has no source file, is in another directory than the read, or has another form.

**Tests.** `TestGuardedProcessIDIsABarrier` fails without the fix, and the testers' scripts pass. It replaces a test that required `full` for these objects.
