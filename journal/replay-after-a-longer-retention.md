# A longer retention lets a replay follow an expired success

**Found by** an independent tester (a model) of calls between functions. Open; no fix was attempted, for lack of time.

**Symptom.** A call's first try failed and its repeat succeeded. The success expired first, in another shard. After `--result-retention` was raised, the failure could be replayed, and 18 orders in 3 of 5 runs were charged twice.

**Cause.** `mayHaveExpiredReplay` uses the current retention, not the one under which other shards have already expired results.

**Idea.** Save the retention with the failure, and use the shorter one.

**Test.** `TestWithheldEventOfACallStaysWithheldUnderALongerRetention`, an expected failure.
