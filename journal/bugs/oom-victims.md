# One function's surge got another's runs killed

Listed as a limit in this journal, and reproduced by an independent tester (a model). A function that was measured small allocated
100 MB in 40 runs. The kernel killed the largest sandboxes, which were another function's.

**Fix.** A running sandbox's `oom_score_adj` is lowered by the memory that it was admitted with, so the kernel kills the one that is
furthest above its share. No sample has to come before the surge.

| Attempt | The tester's case |
| --- | --- |
| The share is the estimate at admission | Failed 1 of 7. Spare processes had the highest score, and their deaths failed a self-test. |
| Spares score lowest, and shares go to the earliest runs until the capacity is used | Failed 3 of 6. The surge held every share, and the other function's later run had too little. |
| The functions with the most give up the excess, at every sample | Passed 10 of 10; in one, no invocation of the surge had finished. |

**Tests.** `TestLargestFunctionGivesUpTheSharesThatExceedTheCapacity` and `TestMemoryShareLowersTheOOMScore`. **Cost.** One write to
`/proc` in each start, and two in each run that needs a thousandth of the host's memory. The surging function's own runs are still
killed and run again.

## The first run took the others' shares

After ebdd70f1 the case failed again, in 6 of 16 runs: one run of the other function was killed, always its last. A function's first run is admitted with its whole limit, which now includes
512 MB of `/tmp`, and the excess was given up in proportion. By arithmetic, a later run of 150 MB kept about 60. The kernel's scores at a kill were not captured.

The runs now get equal parts of their function's limit (`TestRunThatBeganUnmeasuredTakesNoShareFromLaterRuns`). Side by side, 3 of 8 runs failed before and 0 of 8 after.
Of 15 other runs with the change, 4 failed in another way, at a load average of 140 to 165 with four such clusters on 11 cores: hosts at their memory limit lost their leases, so all runs were repeated.
In two of the three whose logs were read, one run of the other function was also killed. That is not explained.
