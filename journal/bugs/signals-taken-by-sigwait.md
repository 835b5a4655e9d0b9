# An outside signal that sigwait took was blamed on the function

Listed as a limit in this journal, and reproduced by an independent tester (a model). The supervisor sees a signal at its delivery,
and `sigwait` or a signalfd takes it without one, so the exit after an operator's SIGTERM was saved.

**First fix.** If the snapshot's main thread blocks SIGHUP, SIGINT, SIGQUIT or SIGTERM, the copy's idle leader does not. The kernel offers
the signal to the leader first, and the supervisor sees its sender. It then blocks the signal there, which makes the kernel queue it
again for the other threads (`TestSignalThatSigwaitTakesKeepsItsSender`). That missed a signal that is first blocked after the snapshot, one
that the function has sent itself before, subprocesses, and a reader that is faster than the leader. It stays for programs that poll `sigpending`.

| Option | Verdict |
| --- | --- |
| The leader takes these signals in every copy | It still races with a reader, and delays each `kill` that a process sends itself. Not built. |
| Run again after every exit of a function that waits for signals | Repeats real crashes. Not built. |
| A tracepoint on `signal_generate` | Needs tracefs and perf events, which containers lack. Not built. |
| Stop the thread where it takes the signal | Chosen. There is no race. |

**Fix.** seccomp notifies `rt_sigtimedwait`, and the supervisor has the thread repeat it with stops at its entry and exit. seccomp cannot
tell which `read` is of a signalfd, so once a sandbox has created one, all its threads stop at their system calls. A signalfd for `SIGCHLD`
alone is exempt. A stop at a system call cancels a pending `PTRACE_INTERRUPT`, so the supervisor asks again.

**Tests.** `TestOutsideSignalIsSeenIfTheHandlerBlocksIt`, `TestSignalThatIsNeverDeliveredKeepsItsSender` and
`TestWaitForASignalFromInitializationKeepsItsSender` fail without it. `TestSignalDescriptorInterruptsNoCall` and
`TestWaitForASignalEndsAtItsTimeoutOrAHandledSignal` check that the stops are invisible.

**Cost.** Two notifications and three stops for each wait. In a sandbox with a signalfd, two stops for each system call. Neither was timed.
