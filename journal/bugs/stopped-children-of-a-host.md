# A host whose child processes were stopped held its invocations

**Found by** an independent tester (a model), who sent `SIGSTOP` to a host's children and left the host running.

**How it showed.** Four invocations waited 50 to 101 s, and the status stayed `healthy` for about 90 s.

**Cause.** The lease covers only the host's own process. A stopped copy kept its run until the handler's timeout. A stopped spare or launcher kept a start for the minute of a restore's timeout,
and the self-test that followed waited 20 s for each of its restores.

**Fix.** Only a sandbox can stop its own processes.

- The supervisor already sees the sender of each signal, and now discards a `SIGSTOP` from outside. A stop that began before it attached gets `SIGCONT`.
- Launchers, spares and installers have no tracer. Four times a second the host asks `waitid` for stopped children, without consuming an event, and continues them.

This replaces the rule that a timeout in a sandbox that had ever been stopped is the platform's error.

| Not chosen | Why |
| --- | --- |
| Kill a stopped sandbox, as after any other signal from outside | Pausing a whole process tree would then repeat every run, and use an attempt. |
| A timer on each wait for a launcher or spare | It adds work to each start, and misses the installers. |

**Cost.** One system call in 250 ms. An operator can no longer suspend one sandbox by hand.

**Tests.** `TestHostWhoseChildrenWereStoppedRunsEachInvocationOnce`, `TestStopFromOutsideDoesNotReachAHandlerOrItsSubprocess` and `TestCopyThatWasStoppedBeforeItsSupervisorAttachedRuns`.
Two tests had used `SIGSTOP` as a tool: one now freezes its sandbox, and the other stops the host before its exit reporter.
