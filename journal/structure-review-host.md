# Structure review of the host and the bundle

A model that had not written the code read every non-test line of `internal/host` (except `cgroup`) and
`internal/bundle`, with the stub's assembly and the Python and Node.js bootstraps: about 500 kB. Of the tests it read
those of `runtimeapi`, the fixtures of `sandbox` and about half of `test/corpus`, and searched the rest for vocabulary.
It ran a duplicate finder and `deadcode`, and deployed 14 small functions to a local cluster, among them the first
example and the shell snippet of `docs/functions.md`.

## Bugs fixed

| Bug | Fix | Test |
| --- | --- | --- |
| A `provided` runtime that hung after `/restore/next` was a platform error after a minute, and ran again. Only our own bootstraps announced their hooks. | The hook timeout starts when the copy's threads resume. Page stalls still extend it. | `TestProvidedRuntimeHookFailureIsTheFunctionsError`, `TestHookTimeoutExcludesStallTime` |
| An exit in any runtime's after-restore hook, or a Node.js hook whose promise never settled, also ran again. | A saved `Runtime.ExitError`. | `TestHandlerErrors` |
| A hook that hung at deploy was reported as the host's failure, after a fixed minute. | The deploy uses the same limit as an invocation, and fails with the function's output. | `TestAfterRestoreHookThatHangsFailsTheDeploy` |
| A sandbox that the kernel killed because the machine or a parent cgroup had no memory got a saved function error, which blamed its own limit. | A platform error unless its own limit was reached. | `TestHostOutOfMemoryIsAPlatformError` |
| The systemd unit's default `KillMode` would send SIGTERM to every sandbox at a stop, which the host could save as the function's exit. Found by reading. | `KillMode=mixed`. | none |
| A warm-up event had no function ARN, so a handler that parses it failed early. One that was not JSON was ignored. | It has the ARN; one that is not JSON fails the deploy. | `TestWarmupEventReachesTheHandlerOrFailsTheDeploy` |
| Parallel deploys with an empty `bundle.Cache` each compressed the interpreter. | One shared build, to memory. A lone deploy no longer overlaps that work, about 0.3 s on four cores, with its upload. | `TestConcurrentWritesBuildOneLayer` |
| A Python handler that closed `sys.stdout` lost its result. | The flush tolerates it. | `TestHandlerResults` |
| Some Node.js snapshots made every copy finish a garbage collection. | See [restore-speed.md](restore-speed.md#v8s-sweeping). | `BenchmarkFirstInvocation` |
| One corpus program needed Node.js 20, so the tests failed with Debian 12's Node.js 18. | It runs on both. | `TestNodeMatchesFresh` |

## Structure

- The restore's two phases were spread over `session.go` and `invoke.go` and joined by a callback. They are now
  `runtimeapi/restore.go`, which deploys and invocations share.
- The FUSE notifier had its own copy of `osthread.RunDisposable`.
- `bundle/tree.go` and `launcher/launcher.go` each had two jobs; `frame.go` and `setup.go` have the second ones.
- About a dozen comments and names used metaphors.
- The duplicate finder's rows for these packages are import blocks, constant blocks and tables, and `deadcode` found
  only `cpufeature.Lookup`, which tests use.

## Left as it is

- **An outside signal to a sandbox** is still saved as `Runtime.ExitError`, and so is the failure of a handler whose
  subprocess the machine's OOM killer chose. An exit status does not name the sender, and a function that crashes
  must not run again.
- **A result waits for the next poll.** A `provided` runtime that works after posting its response delays the caller,
  unlike on Lambda. The wait is what decides reuse and completes the log.
- **Only six socket options** of a socket without a peer survive a restore. The manual then listed them.
- **A failed background fill** is not repeated for ten minutes. Faults still fetch every chunk.
- **Hand-written `/proc` parsing** in `checkpoint`: `prometheus/procfs` lacks `VmFlags` for each area, timers and
  epoll members, and two parsers would be longer than one.
- **The Runtime API's own connection loop and the FUSE read loop** replace library servers for reasons that their comments give.
- **`stallClock` and `suspensionClock`** look alike, but one unites overlapping waits and the other detects pauses.
- **`Manager.Boot`** is called only by tests, which compare a fresh process with a restored one.
- Mutexes are named `mu` in some packages and `mutex` in others.
