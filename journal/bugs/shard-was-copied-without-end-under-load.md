# Under load, a replaced store copied a large shard again and again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A shard of 4 GB took 25 MB/s, and the empty store's link had three times that. It installed the shard four times in 260 s, and caught up only when the load stopped.

**Cause.** A leader kept at most 1 GiB of log for a live replica, and the shard wrote more during one transfer. The limit was also chosen by the replica with the lowest match, so with a store down it was 64 MiB, and one
moment of silence or a stalled write of the receiver had the same effect.

**Fix.** The leader notes the index of the state that it exports, and keeps the entries after it until that replica has caught up, the export fails, or the store is silent for 10 s. They may take four times the state's size, and must leave
a margin beyond what admission needs. Each limit now protects the replicas that it is for, whatever the others do.
Sending only what the receiver lacks would shorten the second transfer too, but needs a new protocol for the code that replaces a replica's data, and was not built.

**Tests.** `TestLeaderKeepsItsLogDuringATransferWithinItsLimits`, `TestLeaderKeepsItsLogForALiveReplicaWhileAnotherIsDown`.

**Cost.** A longer log on the leader, with 24 bytes of memory for each entry, which a restart reads.

**Limits.** Followers keep 64 MiB, so a change of leader during a transfer costs another one. A leader without spare room keeps 1 GiB, as before.
`TestChangeOfLeaderDuringATransferCausesNoSecondOne` is an expected failure for the first. Followers would have to learn the index of each transfer and keep as much log, on disks that the move is filling.
Suspending transfers for balance meanwhile would cover only one cause of a new leader, and would last as long as the receiver lags. Neither was built.
