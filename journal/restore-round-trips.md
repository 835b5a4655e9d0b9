# Where a restore's milliseconds went

## Problem

A Python restore took 2.7 ms in `5f5ce0b` and 3.7 ms in `2f3ee6b`, and only 0.2 ms of that had a known cause. At a high rate a host's process
used 3.9 ms of CPU for each restore.

Times are from a quiet 32-core AMD EPYC virtual machine with Linux 7.3, unless they say otherwise. `BenchmarkRestoreLatency/python` ran with a
table of 30 MiB, 400 restores in each run.

## The cause

One run of each commit, in this order. Two further rounds were disturbed by the machine's other tenants, and agreed where they were not.

| Commit | What it added | p50, ms | Private KiB |
| --- | --- | --- | --- |
| `5f5ce0b` | | 2.87 | 672 |
| `aa6347c` | Bootstraps that follow AWS's clients | 2.85 | 700 |
| `dbfdb12` | The supervisor | 3.25 | 712 |
| `11c18ab` | A new process ID | 3.48 | 720 |
| `929ff74` | Shared tracer threads | 3.50 | 688 |
| `a20a395` | Everything else | 3.55 | 756 |

Neither step does much work. Each adds wake-ups of a thread on an idle virtual CPU, at 0.1 to 0.2 ms apiece: the stub reported to a goroutine, which
woke the tracer, which woke the stub, and the main thread began on another CPU than its leader. A restore and its response had eight such steps in series
instead of four.

## The roofline

The best profile on two cores had 2.3 ms of work: 0.54 ms in 260 page faults, 0.12 in the interpreter, 0.26 in the exit, 0.59 in the launcher and the restore
program, and 0.69 in the host. About 1.1 ms of that precedes the response. With three wake-ups (the stub, the main thread, the host) the bound is
about 1.6 ms. `getrusage` reported twice the profile's total, and I take the difference for entering and leaving idle, which the timer does not sample.

| For each restore and exit, with two processors | `2f3ee6b` | Now |
| --- | --- | --- |
| System calls of the host | 200 | 169 |
| System calls of the sandbox and the launcher | 202 | 200 |
| Page faults of the sandbox | 260 | 268 |
| For a freeze, a thaw and a call: the host's system calls; the sandbox's context switches | 114; 6.6 | 88; 3.3 |

The host's context switches did not fall (50 and 55, counted on a loaded machine). That count includes the runtime's monitor thread, which a real host slows down.

## Changes

| Change | Effect |
| --- | --- |
| The threads are created first, and the tracer attaches while the main thread maps memory. | Three wake-ups leave the path. A failure after the report is read from the control socket at the exit. |
| A bootstrap without hooks polls before it reseeds. | Two wake-ups overlap the reseeding. |
| The leader parks without waiting at the barrier, and is not frozen. | One wake-up less in a restore, and two in a thaw. |
| The reply to a result waits for the next event, if the poll came with it. | Two wake-ups less in each invocation. |
| A spare's descriptors join the poller only when it starts. | Its "prepared" message wakes nobody. |
| A cgroup's counters stay open. | Reading them was 11 to 12% of the host's profile. |

Only the second was measured apart from the rest. Nine alternating rounds, as the median and the worst:

| | p50, ms | CPU of host and sandbox, ms |
| --- | --- | --- |
| `5f5ce0b` | 2.85 (3.37) | |
| `2f3ee6b` | 3.31 (3.86) | 5.42 (6.59) |
| All but the second change | 2.75 (3.26) | 5.15 (6.09) |
| All | 2.74 (3.13) | 5.09 (5.94) |

The last row beat `5f5ce0b` in seven of the nine rounds. The second change is within the noise: it won six. Without it, in three alternating runs of
`BenchmarkSupervision` with two processors:

| Median p50, ms, before and after | Python | Go | Node.js |
| --- | --- | --- | --- |
| Restore | 2.93, 2.62 | 4.09, 3.62 | 4.05, 3.45 |
| Reuse at once | 0.32, 0.22 | 0.75, 0.63 | 0.40, 0.31 |
| Reuse after a freeze | 0.84, 0.66 | 1.27, 1.20 | 0.98, 0.90 |

On ten 8-core machines at 5,000 restores a second, a host's process used 1.83 ms for each (one run, with the flat-array functions). That includes the
change from calls to streams between nodes. Its profile is flat: the tracer 18%, Go's scheduler 12%, spares 10%, reaping 9%.

## Not built

| Option | Why |
| --- | --- |
| Attaching after the copy has resumed | A process that forks twice in the gap escapes freezing. |
| Tracing the spare with `PTRACE_O_TRACECLONE` | Two stops for each thread, on the path. |
| Writing the first event before the poll | It would save the remaining round trip. But a handler that exits at once could be seen to exit before its poll, which is a platform error, and its deadline would include the restore. |
| Thawing when a slot is reserved | Only restores are reserved. |
| Freezing only the threads that are not in a `futex` | It needs a read of `/proc` for each thread, and a second pass. |
