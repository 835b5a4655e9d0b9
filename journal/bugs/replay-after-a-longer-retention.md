# A longer retention let a replay follow an expired success

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** A call's first try failed and its repeat succeeded. The success expired first, in another shard. After `--result-retention` was raised, the failure could be replayed, and 18 orders in 3 of 5 runs were charged twice.

**Cause.** The failure's shard inferred from the current retention what other shards had deleted.

**Fix.** Each shard records a watermark when it deletes a bucket: the cluster time minus the bucket's age. The gateway looks the next try up. If that is unknown, it reads the watermark of that try's shard, and refuses a failure that ended before it. The rule uses no flag. The event stays readable, so an operator can submit it.

**Options.** Saving the retention with the failure misses one that is lowered later and raised again. The oldest bucket's age needs no new state, but refuses replays after half the retention. It serves only until a shard's first expiry after an upgrade.

**Test.** `TestExpiryWatermarkFollowsEveryDeletedResult` changes the retention at random. `TestExpiryWatermarkOutlastsALongerRetention` restarts stores, and `TestReplayIsRefusedOnceAnUnrecordedTryMayHaveExpired` covers the gateway. On real binaries, with 10 s raised to 1 h, 5 of 140 orders were charged twice before the fix and 0 of 157 after it.

**Cost.** Up to two more reads for a call's replay, and a timestamp in `AdvanceTime`. Like the earlier rule, it assumes that cluster time is not set back.
