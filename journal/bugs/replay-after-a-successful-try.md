# A replay ran a call again after its repeat had succeeded

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** `order` failed once, and its repeat charged through a fallback provider. `burst replay order --failed` ran the first try again, which charged through the primary provider: 8 of 8 orders were charged twice.

**Cause.** A replay did not depend on the later tries of its call.

**Fix.** [The replay of a try is the next try](replays-of-a-call-overlapped.md), so it gets the saved success. That can expire before the failure, on another shard, and a caller's repeat does not mark the event as replayed. The store therefore withheld the event once its try ended more than the retention ago. [A watermark](replay-after-a-longer-retention.md) has replaced that rule.

**Test.** `TestRepeatsOfAFailedCalleeChargeOnce` failed without the fix. It used to expect one more run for each replay. `TestReplayIsRefusedOnceAnUnrecordedTryMayHaveExpired` covers the expiry.

**Cost.** Such a failure can be listed for up to half the retention after its replay has become impossible.
