# A hung handler that yielded its CPU timed out late, and ran twice (partly open)

**Found by** an independent tester (a model), as a regression of [leaving waits for a CPU out of the timeout](../cpu-wait-counts-against-the-timeout.md).

**How it showed.** Beside a busy function, a handler that spun on `sched_yield` with a timeout of 1 s took two runs of 77 s.

**Cause.** Linux charges a yield a whole time slice. The thread gets about a thousandth of a CPU, and `schedstat` shows the rest as a wait.

**Fix.** No accounting can be right, because a loop that computes between its yields looks the same, and would finish on an idle host. The run has to get its share.
Once it has outlasted its timeout and waits for over eight ninths of the time, the supervisor interrupts its runnable threads each second. If one is in `sched_yield`, it installs a seccomp filter
under which that call does nothing in that process. The sandbox is not reused.

| Not chosen | Why |
| --- | --- |
| Count the waits of a thread whose slices are tiny | A loop that yields and would have finished saves a timeout. |
| Disable `sched_yield` in every sandbox | Spin locks and OpenBLAS yield to a thread that they wait for, and would use up their timeouts instead. |
| Raise the thread's priority | It could then starve its host. |

Two hosts on 4 cores with 12 handlers that spin, and `--timeout 1s`; one run each, on a shared machine:

| Handler | Result |
| --- | --- |
| Spins | Timeout after 1.6 s |
| Spins on `sched_yield`, in one process or four | Timeout at the first attempt, after 3.1 or 2.4 s |
| Yields 50,000 times and returns | Its result, after 1.1 s |

**Tests.** The case `yields` of `TestHandlerThatSharesACPUStillTimesOutInOneRun`, `TestOnlyAProcessThatYieldsLosesItsYieldsAndIsNotReused` and `TestOnlyAnOverdueRunThatHardlyGetsACPUIsStarved`.

## Open: threads that wake together

Their waits for each other are summed, and credited against the time in which all of them sleep. On idle hosts, 32 Python threads that poll every millisecond timed out after 1.4 s, and 100 that wake
together after 1.8 s, each at the first attempt. `TestThreadsThatWakeTogetherOnAnIdleHostHaveNoWait` is expected to fail. Each of these remedies, compared by reasoning, would save a false timeout elsewhere:

| Option | Wrong for |
| --- | --- |
| Subtract the other threads' CPU time from each thread's wait | Threads that take turns, as under Python's lock, on a busy host |
| Subtract the sandbox's CPU time from the sampled runnable time | A handler that sleeps and computes: the samples' error of about 5% of the timeout then has no slack. |
| Bound the wait by the CPU time of other processes | A host with a CPU quota. It also does nothing on a busy host. |

A cgroup's `cpu.pressure` is exact, but needs cgroup v2 and a kernel with PSI turned on.
