# A recovered host stayed excluded

**Found by** an independent tester (a model) of the core.

**Symptom.** One of two hosts was killed and restarted twice while the other was full. Its 16 accepted invocations were unfinished 40 s later, although it was idle and ran new arrivals.

**Cause.** An invocation excluded a host for good at its second failure, and a full host counted as one to wait for.

**Fix.** An exclusion ends 10 s after the last failure. It still holds for the last two attempts, so a host that keeps failing cannot use them all. All 16 now finish.

**Cost.** While the other hosts are full, a broken host can take four attempts of an invocation in place of two.

**Tests.** `TestRecoveredHostRunsItsInvocationWhileAnotherIsFull` fails without the fix. `TestHostThatKeepsCrashingLeavesTheLastAttemptsToAnother` guards the opposite case, and
caught a first version that listed an address again at each further failure.
