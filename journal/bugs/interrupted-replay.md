# An interrupted replay ran again after its result had expired

**Found by** an independent tester (a model) of the core.

**Symptom.** `burst replay` was interrupted five times, and 121 replays ran. The command was repeated for the 28 whose results expired before their failures, which are in other shards. Two orders were charged under two keys.

**Cause.** A gateway submitted the replay and then marked the failed event. A client's disconnect, a submit that was accepted after its 503, or the gateway's death left a replay without a mark.

**Fix.** The gateway first commits an intent with the cluster time, and the event keeps the first intent. An event with an intent and no mark is submitted only if the replay's shard does not know the replay and [has deleted no result](replay-after-a-longer-retention.md) that was saved since the intent.

**Options.** Marking under a context that outlasts the request misses the 503 and the crash. Marking before the submit loses a replay that is refused. Comparing every failure's own time with the watermark needs no new state, but refuses first replays of listed failures, above all after downtime.

**Tests.** `TestReplayWhoseClientDisconnectsIsSubmittedOnce` fails without the intent. With it, the same scenario charged no order twice, although 67 of 165 replays expired first. The parts have `TestInterruptedReplayIsRefusedOnceItMayHaveExpired`, `TestOnlyEventsThatCanHaveAnUnrecordedTryAreChecked` and `TestFailedEventKeepsItsFirstReplayIntent`.

**Cost.** One more commit for each replay, which rewrites the event. A replay that was refused and is repeated more than a retention time later can get 404 although it never ran.
