# One store's retention expired results on all

**Found by** an independent reviewer (a model) of the durability path.

**Symptom.** One of three stores restarted with `--result-retention 8s` where the others had 1h. Within 25 s, 34 of 90 results were gone from
every replica, and the status named nothing.

**Cause.** A shard's leader put its own flag into the command that ages results.

**Fix.** Stores send the value in their hello, which precedes every vote. A leader uses the longest of the stores that are not removed, and
remembers that of a store that is down. The status lists differing values. Recording it in the directory was rejected, because each change
of the directory voids the proof of an orderly shutdown.

**Test.** `TestLongestRetentionOfAnyStoreHolds`. The reviewer's case was rerun: 90 of 90 results, and a finding.

**Cost.** A lower retention takes effect only once every store has it.
