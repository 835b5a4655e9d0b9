# A snapshot replaced the only good copy

**Found by** an independent reviewer (a model) of the durability path.

**Symptom.** Two stores lost saved results with valid checksums while the third was down for longer than their logs reached. When it returned, a
snapshot replaced its 40 records, and the state was healthy. The same step made every lost commit permanent.

**Cause.** Replicas compare checksums only at a common index. A replica behind the leader's log has none, and a moved group's replica is deleted unseen.

**Fix.** Two checks precede a replacement, and the first also a deletion. A replica that fails one keeps its data, and `burst status` names it.

1. Each state records where its last 256 terms began. A snapshot, or the answer to a poll, then shows whether the group's history has the
   replica's last committed entry.
2. A record leaves a bucket only with the whole bucket, and buckets expire in order. A snapshot must therefore have each of the replica's keys
   in every bucket that has not expired. Buckets with equal sums are skipped.

Requiring the snapshot to contain all records does not work, since finished invocations and expired results disappear rightly. Keeping every
replaced generation would double the disk of each store that catches up.

**Limits.** The cluster goes on serving the majority's state, and the kept records are not merged back. A record outside the buckets that was lost
without a change of term is not noticed, nor is a commit that no surviving replica knew to be committed.

A first store with an old disk and old flags could still start a second history; see [fork-of-a-grown-cluster.md](fork-of-a-grown-cluster.md).

**Tests.** `TestReplicaWithACommitThatItsGroupLacksIsKept`, `TestSnapshotThatLacksRecordsOfABucketIsRefused` and
`TestHistoryLacksExactlyTheEntriesOfOtherTerms`. In the reviewer's case, rerun, the third store keeps its 40 records and the state is degraded.

**Cost.** A replica that receives a snapshot first reads its own keys in the buckets that differ. A kept replica needs an operator.
