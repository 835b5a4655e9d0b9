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

## A restart forgot the value of a store that was down

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A lower value was being rolled out, and the store that still had 24 hours was down. A second store restarted with the lower one, and 22 of 60 results
were deleted and ran again, while the status said that the longest held.

**Cause.** A store knew only the values of those that had connected since its own start, and left an unknown one out of the maximum.

**Fix.** Nothing expires while the value of any store is unknown, and the status names that store. Stores pass on the values that they know in their reports, so only
a restart of all the others at once loses one. Without that, any restart during a long outage would have stopped expiry and filled the disks. Saving the values on each disk would
have left out new and wiped stores, and trusted rolled-back ones.

**Tests.** `TestRetentionOfAStoreThatIsDownOutlastsRestartsOfTheOthers` and `TestNoResultExpiresWhileAStoresRetentionIsUnknown`. Both failed with unknown values left out again.
The tester's case was rerun and passes.

**Cost.** A cluster that restarts without one of its stores keeps all results until that one returns or is drained. The report's new field is optional, so the protocol's version stays.

## A paused store passed on an outdated value

**Found by** an independent tester (a model) of the stores, as a lead.

**Symptom.** While the third store was paused, the first was raised from 20 s to 1 h. The first and the second stopped, the second started with `--trust-disk`, and the third resumed. All 60 results expired after 20 s.
Without that flag the two stores waited for the first, and nothing expired.

**Cause.** The restarted store took the only value that was reported, from the store that had missed the change.

**Fix.** Each store saves the values that it knows. A saved value only raises a reported one, so a wiped or rolled-back disk is no worse than before, and a connection to the store itself still replaces it.

**Test.** `TestRaisedRetentionHoldsAgainstAStoreThatMissedIt` failed before the fix. The case was rerun with 60 of 60 results.

**Cost.** One synced write for each changed value. If every store that knew the higher value is down or has lost its disk, nothing that runs can know it.
