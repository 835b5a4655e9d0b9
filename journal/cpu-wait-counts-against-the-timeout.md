# A wait for a CPU counts against the handler's timeout

**Status.** Fixed, but some hung handlers now time out late.

**Found by** an independent tester (a model) that traced the violations in two recorded histories of clients' requests.

**Symptom.** With no fault, a handler that needs half of its timeout saves `Sandbox.Timeout` on attempt 1. One host on 2 cores of a shared machine ran sequential invocations of
1.5 s of CPU time with `--timeout 3s`, while other functions with 500 MiB of state each were deployed. At b869af2:

| Concurrent deploys | Timeouts | Duration |
| --- | --- | --- |
| 0 | 0 of 36 | 1.5 s |
| 1 | 0 of 14 | Up to 2.5 s |
| 2 | 0 of 17 | Up to 3.1 s |
| 4 | 7 of 37, some in each of 3 rounds | Those 7 had 0.8 to 1.3 s of CPU time and 1.6 to 3.2 s in the run queue (`schedstat`). |

8b4118d has it too: 7 of 34, and 0 of 12 without deploys.

**Cause.** `handlerClock.getStall` had no general term for time in the run queue, and `suspensionClock` sees only the host's own late ticks. Each build chunks and packs with
`GOMAXPROCS` goroutines in the host process, whose priority is 5 nice steps above the sandboxes'.

Chunking is only part of the load. In a repeat, 12 of 45 timed out. The host process used 0.6 to 1.15 cores during six of them, but only 0.2 to 0.3 during the other six.
The rest went to processes that were not measured: the builds' initialization and other users of the machine.

**Fix.** A wait for a CPU is a stall, like a pause or a wait for a page: it extends the timeout, and the run continues. `cpuwait.Meter` reads each thread's state and `schedstat`
at the timeout's existing samples. The wait is the smaller of the threads' time in a run queue and the elapsed time less their CPU time and the other stalls. So a timeout is
worth one CPU, and no run gets more CPU time than it could on an idle host. It needs no cgroup.

The same mistake was in the timeouts of after-restore hooks, warm-up events and initialization, in the callee's time that counts against a caller, and in the rule for errors near the
deadline. The deadline that a handler sees is sent with the event and cannot move, so such an error is rerun, as after other stalls. A restore's own timeout was already the platform's error.

| Option | Verdict |
| --- | --- |
| Chunk at a low priority, or share a semaphore between builds | Not built. It removes only the host's own load. |
| Rerun a handler that timed out after a wait | Not built. It repeats effects, and adds load to a saturated fleet. |
| `cpu.pressure` of the sandbox's cgroup | Not built. Its `full` line is exactly this time, but cgroup v1 and `--cgroups=false` lack it. |
| Credit all queue time | Not built. Two threads on one CPU would stop the clock. |
| Credit the parallelism that an idle host would give | Not built. A host does not see a container's CPU quota, so threads that spin would outlive their timeout on an idle host. |
| The limit of one minute that pages have | Not built. With the default timeout, four handlers that spin on each CPU would reach it, and each would run six times. |
| **A limit of 16 timeouts and a minute** | Chosen, because a saturated host admits 16 runs for each CPU. A timeout at the limit is the platform's error, and uses an attempt. |

- The kernel adds a wait to `schedstat` when it ends. Times are therefore compared over a period of runnable samples, and a runnable sandbox whose times have not changed is waiting.
- The supervisor keeps the times of each thread that exits. Otherwise short subprocesses would lose their waits, and their CPU time would look like a neighbour's.
- The queue times of threads that wake together overlap. The share of runnable samples bounds that error, but does not remove it: see the fourth row below.

Real binaries, one host on 2 cores of a shared machine, `--timeout 1s` except in the first row:

| Case | Before | After |
| --- | --- | --- |
| The tester's 4 concurrent deploys | 8 of 37 time out | 0 of 31, although 14 take from 3 to 6.2 s |
| Idle host: spins, or sleeps | Timeout after 1.01 to 1.04 s | 1.01 to 1.03 s |
| Idle host: 16 threads or processes that spin, or that fork in a loop | 1.01 to 1.03 s | 1.01 to 1.05 s |
| Idle host: 100 threads that wake at the same instant every 10 ms | 1.01 to 1.05 s | 2.02 to 2.09 s |
| 24 at once that need 0.4 to 0.6 s of CPU time, in one thread, 4 threads or 40 subprocesses | 71 of 72 time out | 0 of 72 |
| 24 at once that spin | Timeout after 1.0 to 1.2 s | 5.4 to 13.1 s, each on attempt 1 |

**Cost.** Handlers that spin on a saturated host hold their slots until each has had its timeout of CPU time. A sample takes 23 µs for each thread, and a thread's exit 10 µs more.
The first sample is taken after a hundredth of the timeout, but from 10 to 50 ms. A shorter run is never sampled, and a wait before that sample counts against the timeout.

**Tests.** `TestWaitForACPUDoesNotCountAgainstTheTimeout`, in which one busy thread on the handler's CPU replaces the builds, and the others in `test/e2e/cpuwait_test.go`;
`TestOnlyWaitsForOtherProcessesAreMeasured`. The handlers of `TestRequestsOfAHandlerExtendNoTimeout` now leave their queue time out of their eight seconds.

## Two regressions

An independent tester (a model) of this fix found both.

- Four invocations on one CPU each computed for 0.5 s and raised their own error, 1.0 to 1.8 s before a deadline of 3 s. All 8 of 8 ran five times. The rule for errors near the
  deadline added the wait to an elapsed time that already held it. The wait now explains only an error in the last tenth of the timeout or later (`TestWaitForACPUExplainsOnlyAnErrorNearTheDeadline`).
- A hung handler that spins on `sched_yield` beside a busy function is almost always in the run queue. It reached the limit six times, and saved `Platform.AttemptsExhausted` after 464 s.
  A wait for a CPU now repeats a run once, in all three rules that use it (`TestWaitForACPURepeatsARunOnlyOnce`). The cost is that a second starved run saves its error.

[A later change](bugs/yielding-handler-timed-out-late.md) fixed the first of the following. `schedstat` cannot tell a yield from a preemption, and the queue times of threads overlap. So that handler takes two runs of 77 s with a timeout of 1 s, and
32 Python threads that poll every millisecond timed out after 6.1 s in one run. The fix stays, because a late timeout of a hung handler does less harm than a false one of a healthy handler.

## The violations in the histories

A checker had reported "no result" for 27 IDs in two histories. Every accepted ID did have a result (5,652 and 6,939 IDs). Those 27 had `Sandbox.Timeout`, which names no run, so the
checker took it for no result. Nothing was lost.

With 24 or 40 busy loops on 2 cores, 259 of 764 IDs timed out, and the instrumented handlers had spent 59% and 78% of their time in the run queue. Without the loops, under 27 faults, 0 of 3,710 did.
