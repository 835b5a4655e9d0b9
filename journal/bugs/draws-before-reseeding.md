# Other threads drew before a copy had reseeded

Found by an independent tester (a model) of the clients.

**Symptom.** A Python thread or a Node.js worker that draws after a timer returned the same value in up to half of 20 copies, also from `crypto.randomInt`.

**Cause.** All threads of a copy resume at once, and their timers are overdue. The bootstrap's main thread reseeded only after it had read the reply to its poll.
A `provided` Node.js script had the same gap in its main thread, for the whole time until its first event.
Go, Java, .NET and Ruby do not have it, by reading of the code: the restore program fills their states before any thread resumes, and Ruby's generators are marked unseeded in the snapshot.

**Fix.** Python posts the address of each renewed state to `/init/generators`, and the restore program fills it as it does for Go. The main thread still reseeds afterwards, which
also covers what is no plain state. In Node.js the shared restore count is odd from just before the snapshot until the reseeding, and while it is odd a draw looks at the process ID, at most once in a millisecond. The first
thread that finds a new one reseeds. A `provided` script makes the same check before each callback, for its pools.

**A regression**, found by another independent tester (a model). The first version reseeded at each draw and callback until the first event, so an overdue timer with a million draws timed out the
invocation. `TestTimersOfANodeScriptReseedOnceBeforeItsFirstEvent` fails with that version, which also recursed without end if an async hook called `Math.random` (`TestDeployAcceptsAnAsyncHookThatDraws`).

**Options that were not built.** Holding the GIL does not work in a free-threaded build, and `os.urandom` releases it. Resuming other threads later deadlocks if one holds the GIL or
a lock of `malloc`. Parking workers deadlocks a script whose main thread waits for one.

**Cost.** One `getrandom` call for each Python generator in each restore. A Node.js draw reads the clock between the snapshot point and the reseeding. A `provided` script has had an async hook enabled, and 300,000 `await`s in a timer took 56 to 88 ms, against 26 to 33 ms in a tester's separate run without it.

**Tests.** `TestPythonThreadsDrawUniqueValuesBeforeTheMainThreadResumes`, `TestThreadsDrawUniqueValuesInEachPythonVersionAndFromNumpy`, `TestNodeWorkersDrawUniqueValuesBeforeTheMainThreadResumes` and
`TestTimersOfANodeScriptDrawUniqueValuesBeforeItsFirstEvent` fail without the fix. The first three hold the main thread until the draw has happened.

**Left.** A `SeedSequence`, a bit generator outside NumPy, `uuid1`'s node and Python generators past the first 25,000 are renewed only by the main thread. Key generation and TLS in another thread
rely on the new process ID until then. A draw that is in progress at the snapshot is a shared single value. Existing snapshots keep the gap until `burst update`.
