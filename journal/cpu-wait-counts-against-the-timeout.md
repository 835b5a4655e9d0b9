# A wait for a CPU counts against the handler's timeout

**Status.** Open. No fix was attempted.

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

**Cause.** `handlerClock.getStall` has no general term for time in the run queue, and `suspensionClock` sees only the host's own late ticks. Each build chunks and packs with
`GOMAXPROCS` goroutines in the host process, whose priority is 5 nice steps above the sandboxes'.

Chunking is only part of the load. In a repeat, 12 of 45 timed out. The host process used 0.6 to 1.15 cores during six of them, but only 0.2 to 0.3 during the other six.
The rest went to processes that were not measured: the builds' initialization and other users of the machine.

| The tester's suggestion, untried | Limit |
| --- | --- |
| Chunk in a child process of low priority, like the page installer | It removes only the host's own load. |
| Share a semaphore of `GOMAXPROCS`/2 between builds, like `fillSlots` | It only reduces that load. |
| Credit a bounded part of the run-queue time that the sandbox's own threads do not explain | It covers external load too, but only up to the bound. |

**Test.** `TestWaitForACPUDoesNotCountAgainstTheTimeout`, an intermittent expected failure, because the kernel's scheduler decides the outcome. One busy thread on the handler's CPU replaces the builds.

## The violations in the histories

A checker had reported "no result" for 27 IDs in two histories. Every accepted ID did have a result (5,652 and 6,939 IDs). Those 27 had `Sandbox.Timeout`, which names no run, so the
checker took it for no result. Nothing was lost.

With 24 or 40 busy loops on 2 cores, 259 of 764 IDs timed out, and the instrumented handlers had spent 59% and 78% of their time in the run queue. Without the loops, under 27 faults, 0 of 3,710 did.
