# A leadership transfer voided the comparison of records, and stopped the shard

**Found by** a model, in the stores' logs of a default `burst verify --seed 897607161` on five busy cores, at `store:drop-results-and-wipe` with 330,000 results.

**How it showed.** The wiped store had just copied a shard, and got its leadership back as the preferred leader, while the damaged store was still comparing its records with the old leader's. The new leader's state was unverified and in conflict with the damaged one,
so it served nothing until it had fetched that whole state: 14 s for the shard that I traced. The damaged store's own comparison was void in the new term, and began again 30 s after it had first begun. The shard recovered after 67 s. Nothing was lost or answered wrongly.

**Cause.** Transfers for balance and for speed ignored conflicts. On a busy machine they are frequent, so a comparison that takes longer than their interval would never end.

**Fix.** A leader makes neither kind while a live voter's checksum conflicts with its own. It still hands over when its disk is full or stalled, when the group moves, and to resolve the conflict.

**Not changed.** A comparison is still void when the same leader starts a new term because another follower has discarded its state. Keeping the result would need proof that the leader was not replaced in between.

**Cost.** A group with a lasting conflict, which the status names, keeps a slow leader until an operator has resolved it.

**Test.** `TestLeaderStaysWhileAFollowerComparesItsRecords`.
