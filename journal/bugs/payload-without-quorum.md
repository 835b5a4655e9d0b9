# One large result stopped its shard while the stores could not open new connections

Found by an independent tester (a model), during an outage of DNS. The links between the stores stayed up, but payloads use
connections of their own.

**Cause.** The leader waited for a quorum to sync the payload, and proposed the entry even when every request had failed, since
"the append repeats the fetch". No follower could append it, and every later command of the shard waited behind it.

**Fix.** The leader repeats the requests until a quorum has the file, and proposes only then. Small commands pass meanwhile.

**Test.** `TestPayloadIsNotProposedBeforeAQuorumHasIt`. `TestDamagedPayloadOfAnEntryThatOnlyOneReplicaHasBlocksNothing` had relied on
the old order to leave an entry on one replica; it now kills the followers between their sync and the leader's.
