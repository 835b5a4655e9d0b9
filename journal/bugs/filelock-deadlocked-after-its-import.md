# After `import filelock`, a lock deadlocked on a copy's other threads

**Found by** an independent tester (a model), in an unreleased fix. A `FileLock` that a handler created in a thread pool blocked until the function's timeout, and `os.fork` raised.

**Cause.** filelock's hook before a fork closes a gate. Its hook in the child opens the gate only if the process ID differs from a saved one. A copy had overwritten every saved ID of that file, because the file also has a guard.

**Fix.** Nothing is overwritten now: [a guarded ID is a barrier](process-id-guards-failed-in-copies.md). Running the parent's hook for such modules would have been a second guess about what a library does with its IDs.

**Test.** `TestImportOfALibraryWithProcessIDGuardsKeepsAFullSnapshot` fails without the fix.
