# A record that changed back kept a deficient replica

**Found by** a default `burst verify`, at the fault that drops results from one store and wipes another, with a queue in use.

**Symptom.** In 3 of 12 groups the replica that lacked results logged that it had records which the others lacked. Both were kept until the next comparison, an hour later, and the cluster was not fully replicated.
By reading, that replica could also count as verified and serve. No wrong answer was seen.

**Cause.** The two states of a comparison are at different indexes. A record that the rival lacked counted if it had the same value here before and after the rival's index. A queue's account is equal whenever the queue is empty, and was not at that index.

**Fix.** The applier collects the hashes of the keys whose values commands change during a comparison, and those do not count. Writing the same value is no change. That costs a map entry for each changed key while a comparison runs.

**Test.** `TestComparisonIgnoresOnlyRecordsThatChangeDuringIt` failed in all three seeds without the fix.
