# A deposed leader's watermarks reordered a serial queue

**Found by** an independent tester (a model), by reading. The seeded simulation then reproduced it; it was not run on separate processes.

**Symptom.** With `--max-concurrency 1`, an event started before one that was due 425 ms earlier.

**Cause.** A leader answered requests for watermarks from its own state. A deposed one lacks the events that its successor has accepted, and reported the present time.

**Fix.** A message with the watermark of a serial function leaves only after a quorum has confirmed the leadership. So does each answer to a poll of cluster version 7.

Other functions' watermarks are not confirmed. Those functions overtake a shard that is silent for a second anyway, and a leader without a quorum steps down within that time.

**Cost.** One round trip between stores for each serial event that follows one of another shard.

**Test.** `TestSerialQueueKeepsItsOrderBesideDeposedLeaders`.

**Seen on the way.** Confirming all watermarks changed the simulation's random draws, and `TestWorkForWaitingBacklogsDoesNotGrowWithTheFunctions` failed. Its 100 events of 50 ms at a cap of 2 took 4.0 to 7.2 s
over eight seeds without any confirmation, against its limit of 5 s and a least time of 2.5 s. That was [another bug](free-permit-awaited-a-poll.md).
