# Tracing each copy

## Problem

Three faults looked unrelated.

- Code kept running between invocations. A thread made 592 writes through its egress after its function was deleted, and one
  invocation's children took the CPU of a neighbour.
- `socket()` failed with `EINTR` in 64 of 20,000 calls under a 10 ms timer. A thread that waits for the seccomp listener is
  interruptible until the host has received its call, and `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time after that.
  `madvise` and `mremap` had the same window.
- A signal from outside, or the machine's OOM killer in a sandbox without a cgroup, became the function's saved result.

## Options

Only the last row of each table was built. The verdicts on the others come from the kernel's documented behaviour.

| To freeze | Verdict |
| --- | --- |
| cgroup v1 freezer | A frozen task cannot be killed, so SIGKILL of a host would leave its sandboxes behind. |
| cgroup v2 freezer | Absent on v1 machines and with `--cgroups=false`, so a second mechanism would be needed. |
| `SIGSTOP` from the sandbox's init, as for a lapsed lease | `kill(-1)` visits every process of the machine. A POSIX timer that sends `SIGCONT` undoes it, and seccomp cannot read a timer's signal. Functions would see `SIGCONT` and `SIGCHLD`. |
| Attach with ptrace at each freeze | Needs a scan of `/proc` that races with forks, at every freeze, and solves nothing else. |
| Trace from the restore on | Chosen. The set of threads is exact, and a freeze is one `PTRACE_INTERRUPT` for each. |

| Against `EINTR` | Verdict |
| --- | --- |
| Force `SA_RESTART` on every handler | Python runs its handlers only because blocking calls return `EINTR`. |
| `SECCOMP_RET_TRAP`, and a handler that repeats the call with signals blocked | glibc calls `madvise` with `SIGSYS` blocked when a thread exits, which would be fatal. |
| No interception | Needs a network namespace for each start ([sandbox-network.md](sandbox-network.md)), and does not help `madvise`. |
| The tracer changes `ERESTARTSYS` to `ERESTARTNOINTR` when it delivers the signal | Chosen. It covers any call that the filter may notify. |

| To recognize a signal from outside | Verdict |
| --- | --- |
| Rerun every death by signal, and save the third | A function that kills itself would run three times, and a subprocess's death is invisible. |
| Record the sandbox's own `kill` calls, and nothing else | Go and Node.js raise an outside `SIGTERM` again themselves, and the JVM turns it into an exit status. |
| The machine's count of OOM kills | Was the mechanism for the main process. Any other process's death also moves it. Deleted. |
| The tracer reads the sender, whose ID is 0 from outside | Chosen. `SIGKILL` has no stop, so the filter reports the sandbox's own, with their targets. Any other death by `SIGKILL` that is not within its memory or CPU limit is the platform's. |

## Design

- The restore program waits once, after it has created its threads, until the tracer has attached. Attaching later would keep
  that round trip off the start, but a thread created in the gap would escape freezing.
- Copies share host threads. See [Density](#density).
- Freezing starts 100 ms after a slot becomes idle, so a sandbox that is reused at once, or reserved and then released, pays
  nothing. Thawing runs beside the delivery of the event.
- A traced thread wakes even for an ignored signal, and then `recv` with a timeout returns `EINTR`. The tracer restarts such
  calls, also after a freeze. A blocking write to a pipe or stream socket, or a receive with `MSG_WAITALL`, would return a short
  count. The tracer makes the thread transfer the rest, with a stop at that call's entry and exit, and adds up the counts.
- Subprocesses stay traced during initialization too, so their intercepted calls are restarted.
- `sysinfo` is answered by writing to the sandbox's memory. If that page is not mapped in, the host would wait for its own FUSE
  server, so the thread first touches it with an injected `getrandom`.

## Cost

`go test ./internal/host/sandbox -run '^$' -bench Supervision -benchtime 200x -cpu 4`, before and after this change alone, alternately,
three runs each. The machine was a 32-core AMD EPYC virtual machine with Linux 7.3 **at a load average of 93 to 126** from other work, so
only the CPU times mean much. They cover the host and the sandbox, and a restore includes the first invocation and the teardown.

| ms | CPU before | CPU after | p50 before | p50 after |
| --- | --- | --- | --- | --- |
| Restore, Python | 8.2, 7.8, 7.2 | 9.3, 8.3, 8.4 | 8.8, 4.7, 6.5 | 4.8, 6.6, 9.5 |
| Restore, Go | 9.6, 9.7, 10.9 | 11.4, 10.6, 12.0 | 11.5, 8.7, 9.2 | 7.5, 8.2, 7.1 |
| Restore, Node.js | 11.5, 11.3, 11.6 | 13.4, 12.7, 12.4 | 6.7, 9.6, 12.8 | 7.4, 10.8, 6.9 |
| Reuse at once, Python | 0.55, 0.49, 0.37 | 0.49, 0.48, 0.53 | 0.39, 0.26, 0.33 | 0.33, 0.30, 0.35 |
| Reuse at once, Go | 1.00, 0.84, 1.02 | 1.05, 0.72, 0.88 | 0.84, 0.72, 0.92 | 0.78, 0.65, 0.60 |
| Reuse at once, Node.js | 1.02, 0.71, 0.63 | 0.68, 0.41, 0.57 | 0.49, 0.49, 0.42 | 0.45, 0.31, 0.35 |
| Reuse after 20 ms, Python | 1.8, 1.8, 1.7 | 3.1, 2.6, 2.6 | 1.6, 1.3, 1.3 | 1.3, 1.7, 1.6 |
| Reuse after 20 ms, Go | 2.3, 2.5, 2.4 | 4.1, 3.4, 3.5 | 3.1, 2.7, 2.4 | 2.3, 3.0, 2.3 |
| Reuse after 20 ms, Node.js | 2.1, 1.9, 2.0 | 3.3, 3.1, 3.4 | 1.4, 1.6, 1.5 | 1.8, 2.1, 1.7 |

So a restore costs about 12% more CPU, and a freeze with its thaw about 1.1 ms on that machine. These figures are with a
thread for each copy.

## Density

At first each copy had a thread, and I had expected no cost that grows with density. With 4,000 copies in one host process, one run each at a load average of 100 or more,
restores fell from 802 to 116 a second, and the samples of a profile rose from 5,952 to 10,185. They were in `waitid`, on the kernel's task
list lock, and in `sigprocmask`. My reading is that the kernel walks all waiters of a process at each exit, and all its threads while a
`SIGCHLD` is pending. At 1,500 copies the rates were 567 and 259 against 474 and 222 before, and the samples 7,194 against 6,999. The host
now discards `SIGCHLD`, but that was not the main cause. A profile with 4,000 copies still had 152 s of CPU time, three quarters of it on
spinlocks. All threads of a process wait on one queue, which every stop and exit walks under the task list lock.

| Option | Verdict |
| --- | --- |
| One thread for all copies | Not built. `waitid` for any tracee walks all of the caller's, which is the same linear cost. |
| `SIGCHLD` from a signalfd, then `waitid` for that thread | Not built. The signals coalesce, so a walk is needed anyway. |
| 32 copies to a thread | Chosen. With 4,000 copies, an event visits 125 waiters and 100 to 200 tracees. |

A shared thread must never wait for one tracee. Replacing snapshot memory therefore runs as a coroutine (`iter.Pull`), which keeps
the OS thread that ptrace requires. Each round collects all stops before it resumes any, so a storm of signals starves no neighbour.
A new thread is matched to its copy by its user ID, because it can stop before its creator's event.

`-bench AndKeep -cpu 4`, alternately, on the same machine at a load average of about 80. CPU time is that of the whole run: one
snapshot, the restores, and killing all copies. "After" also has a cgroup for each copy, where "before" had 2,048 at most.

| Copies | CPU for each, before (ms) | After | Restores a second, before | After |
| --- | --- | --- | --- | --- |
| 1,000 | 18.4, 17.9, 17.7 | 16.5, 16.5, 17.4 | 169, 371, 399 | 152, 382, 388 |
| 4,000, one run | 32.7 | 15.2 | 434 | 438 |

So the cost no longer grows. The rate of 116 did not recur, even before: most of the old cost came when the copies exited together.

## Two flaky tests

- `127.77.0.1:9001: address already in use`. A child between `fork` and `exec` holds every descriptor of the host, so closing a listener did
  not free its port for the namespace's next sandbox. A test that duplicates the listeners gives the same error. They are now shut down first.
- `TestFreezingIsInvisibleToTheFunction`. Its child returned from `pause` after `SIGCONT`, ran the rest of the handler, and raced with its parent
  to answer. That is from reading the test; the failure did not recur here.

## Interrupted calls, from signal(7)'s list

A test now blocks one thread in each of 32 calls. Before, 9 got `EINTR` in a copy (every socket call with a timeout), 17 after an ignored
signal during initialization, and 7 after a freeze. The checkpoint and the supervisor each had a list, and they differed.

- After one interruption, `poll`, `nanosleep` and `futex` continue as `restart_syscall`, whose state stays in the old kernel. The
  registers do not tell `poll(NULL, 0, t)` from `nanosleep(p, NULL)`, so the tracer remembers the number from the first stop.
- A timed `epoll_wait` had been left alone, because the kernel does not tell how much of the timeout has passed. Returning 0 would end
  Python's `epoll.poll(600)` early. Restarting with the whole timeout would starve a timer in a sandbox that is frozen often.
  It now restarts with the deadline counted from its first stop, and carries that in the unused upper halves of two `int` arguments.

## What was ready at a freeze

A Go handler's POST failed with `EOF` in 24 of 60 reuses: the server had closed the idle connection during the freeze, and the
close raced with the event. A copy's first event raced in the same way with the connections that the checkpoint closed.

| Option | Verdict |
| --- | --- |
| Wait a fixed time after each thaw | Too short under load, and a cost to every function. |
| Wait only if the relay has passed on a close | Misses `GOAWAY`, pings and the sandbox's own loopback. |
| Wait until two samples find every thread asleep, if the sandbox has sockets | Chosen. It allows 10 ms of CPU time, and also precedes the freeze. |

`pino` lost records for another reason. It starts each write in the previous one's callback, and the Node.js bootstrap blocks the event
loop while it polls. No wait in the host would help, so the bootstrap polls only once no file request is pending, or after 100 ms of CPU time.
That limit was in wall time at first. Beside 24 busy processes on one core, 2 of 6 runs of the test then lost records, and now none does.

## Suspension

A lapsed lease still used `SIGSTOP` from each sandbox's init, the option that the first table rejects for freezing. A test with a
`SIGCONT` timer kept writing through a suspension. It is now a second reason to freeze, which deletes two eventfds, init's loop and
the wait of new sandboxes. A function that is initializing is no longer stopped. It has no invocation, and its egress waits for the lease.

## An ignored signal in a timed `epoll_wait`

**This was built (`a1a2161`, `e6c129c`) and removed again.** On a loaded machine its test failed in two of five runs: after two children had exited together,
the call missed its deadline, presumably because the start of its sleep was not known. The race was not found. `EINTR`, after which an event loop computes the
rest exactly, is a smaller fault than a late timer, so the manual lists it again. The rest of this section describes the removed mechanism.

The kernel wakes a traced thread even for a signal that it ignores, and `epoll_wait` then returns `EINTR`. That was left at first: a
restart would make `asyncio.sleep(5)` last 9 s when a child exits after 4, while every event loop handles `EINTR` exactly. A right
answer needs the time at which the call began.

| Option | Verdict |
| --- | --- |
| Stop the thread at each timed `epoll_wait`, by seccomp or `PTRACE_SYSCALL` | A round trip through the host for each turn of an event loop. |
| Sample the threads while the sandbox has a subprocess | About a core for 200 such sandboxes at 100 Hz (calculated), and timers late by the interval. |
| Patch the C library's `epoll_wait` to store the time | Misses static programs, and loses thread cancellation. |
| Read `se.exec_start` from `/proc/TID/sched` before `SIGCHLD` is sent | Chosen. The tracer hears of an exit first, so it costs nothing until a process exits. |

That value is in the clock of one CPU, which leaves out stolen time, so the tracer moves to that CPU for a moment and reads its own.
The first version waited for the signal's own stop, and failed when two children exited together: the second exit replaced the
record of a thread that had just woken. Another thread can also take the signal first, and then the woken one never stops. So the tracer
now interrupts the parent's sleeping threads itself, unless the parent handles `SIGCHLD`.
The call's arguments and the count of context switches show that the thread is still in the same call. Any other ignored signal, which
only the function itself can send, restarts the call with a deadline counted from then: late, as POSIX allows, and never early.
