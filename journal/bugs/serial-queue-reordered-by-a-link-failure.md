# At a cap of 1, a failed link between stores reordered events

Found by an independent tester (a model) of histories: 2 to 5 of 400 events started out of order while one link was down, although every shard answered clients.

**Cause.** A shard was overtaken after one request without an answer in a second, and a failed link takes longer to get its detour.

**Fix.** A serial function overtakes no shard, whether silent or blocked. A longer timeout, or a second try through a third store, would only have moved the limit of an order that the manual calls exact.
Functions that run concurrently still overtake, and the manual now says "unreachable" for "without a leader".

**Cost.** A serial queue stands still while any shard is unreachable, or has an earlier event that it cannot start.

**Test.** `TestSerialQueueWaitsForAShardThatCannotStartEvents`. `TestShardThatCannotStartEventsDelaysOnlyItsOwn` required the overtaking at a cap of 1, and now requires it at a cap of 2.
