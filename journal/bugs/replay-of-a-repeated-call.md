# `burst replay --failed` charged once for each failed try of a call

**Found by** an independent tester (a model) of the core.

**Symptom.** An asynchronous caller repeated `payment` while its provider was down. The replay of the failures charged one order under three keys, and another, whose repeat had succeeded, under two.

**Cause.** Each try is an invocation, and its replay had a request ID of its own.

**Fix.** The saved event of a synchronous unnamed call keeps the request ID and the chain ID, and its replay has both. The callee's key and the IDs of its own calls are therefore those of every other try.

**Options.** Skipping a try that has a repeat would still race with a caller that has yet to make that repeat.

**Test.** `TestRepeatsOfAFailedCalleeChargeOnce` now replays both failed tries, and failed without the fix.

**Cost.** The handler still ran once for each replayed try, which [was a bug too](replays-of-a-call-overlapped.md). A provider that stores a failure under its key gives the replay that failure. Calls in a chain that an earlier release began have no shared request ID, so their replays keep separate keys.
