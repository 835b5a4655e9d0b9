# A function's threads crashed hosts that ran out of process IDs

An independent tester (a model) ran two hosts with `pids.max` 2,048, and 40 invocations of 200 threads. Both hosts died of `fatal error: newosproc`, and another function,
which starts one thread, saved `can't start new thread` up to 104 times. The kernel's default `pid_max` of 32,768 allows the same with 32 sandboxes.

**Cause.** Each sandbox had a limit of 1,024, and nothing bounded the sum.

**Options**, compared by reasoning:

| Option | Outcome |
| --- | --- |
| Divide the IDs among the slots | 8 threads each here, so Node and Java could not start. |
| Only a pids cgroup for all sandboxes | The host survives, but whichever function comes next saves the error. |
| That, and a rerun after each refused `clone` | The small function would use up its attempts on the large one's account. |
| Poll the usage | 200 threads start within milliseconds. |

**Fix.** The supervisor already stops each new thread. The host then reads the usage of each limit, which is one `pread`. In a shortage it freezes the growing sandbox, kills
idle sandboxes and then the largest, as the kernel does for memory, and thaws it. A pids cgroup is the backstop for threads that start at the same moment.

**Cost.** One read for each limit at each restore and each new thread; it was not timed. A function that needs more threads than its hosts have ends in `Platform.AttemptsExhausted`.

**Limits.** If more threads than the reserve call `clone` at once, one can still fail. Limits are read at the host's start. The branch for cgroup v2 has not been run.

**Test.** `TestShortageOfProcessIDsKillsTheLargestSandboxAndFailsNoClone`. The tester's case crashed both hosts in 2 of 2 runs before the fix, and had no crash or error in 4 of 4 after it.
