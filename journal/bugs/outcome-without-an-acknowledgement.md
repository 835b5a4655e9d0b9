# A host kept a saved outcome after a store's death

**Found by** a run of the tests on two cores. `TestHostDrainsDespiteProblemsOfTheStores` failed, and then again in 1 of 43 runs.

**Symptom.** After a store was killed, `burst drain` of a host waited until its timeout, because the host held "1 results that no store has saved yet".

**Cause.** The leader died between an outcome's commit and its acknowledgement. A host sends outcomes again when a leader claims their shard, by a release or a probe.
The new leader had no release to repeat, and probed only hosts on which it had runs. Later traffic to that host would have ended the wait, but a drained host gets none. No result was at risk.

**Fix.** A store probes every host in the first sweep after it has begun to lead a shard.

**Test.** `TestNewLeaderAcknowledgesAnOutcomeThatHasCommitted` fails without the fix. The end-to-end test is unchanged, and passed 180 of 180 runs on two cores with it.

**Cost.** One probe for each host after an election, at most twice a second.
