# One tracer for each copy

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
- Each copy has a host thread, because `waitid` for any tracee is linear in the caller's tracees, and replacing snapshot memory
  blocks the tracer for as long as a page takes.
- Freezing starts 10 ms after a slot becomes idle, so a sandbox that is reused at once, or reserved and then released, pays
  nothing. Thawing runs beside the delivery of the event.
- A traced thread wakes even for an ignored signal, and then `recv` with a timeout returns `EINTR`. The tracer restarts such
  calls, also after a freeze. An `epoll_wait` with a finite timeout still returns `EINTR`, and a large blocking write can be short.

## Cost

COSTS

## Not covered

- A subprocess that runs during initialization is not traced, so its intercepted calls can still return `EINTR`.
- A blocked signal that the function takes with `sigwait` or a signalfd causes no stop, so its sender is not seen.
