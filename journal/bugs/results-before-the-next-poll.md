# A provided runtime's result waited for its next poll

Listed as a limit in this journal, and reproduced by an independent tester (a model). A runtime that worked on after its response
delayed the result until its timeout, 3 s instead of 0.02 s.

**Fix.** The result waits 250 ms for the poll, so that an ordinary runtime's sandbox is free for its caller's next invocation. It is
then reported, and the sandbox keeps its slot until it polls or times out. A function with `--allow-invoke` waits as before, because
its calls need the run. `TestResultDoesNotWaitForALatePoll` and `TestEarlyResultIsReportedWhileItsSandboxKeepsTheSlot` cover it. The
tester's case takes 0.26 s.

**Cost.** Output after those 250 ms is exported, but is not in the saved log.
