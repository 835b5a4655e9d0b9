# `--trust-disk` on an empty store hid acknowledged results

**Found by** an independent tester (a model), as a lead: the status described a new store as restarted, and suggested `--trust-disk` for it.

**Symptom.** Two of three stores saved 24 results. Both were killed, and one came back with an empty disk, beside the third store. The status advised `--trust-disk` for both running stores.
After that advice was followed, all 24 results were 404, also once the store that had them was back.

**Cause.** The flag was ignored only at the start that found the disk empty. The restart that the status advised found a database, so replicas without any entry voted. The status could not tell such replicas from restarted ones.

**Fix.** The flag does not apply to a replica that has no entry from a leader. A store reports such replicas, and the status describes them separately, without that advice. The same case now answers 503 until the missing store is back, and then has all 24 results.

**Options.** Changing only the advice leaves the loss to anyone who passes the flag to all stores. The mark of a joining store ends as soon as the directory lists it as active, which for a wiped store is at once. A new mark for the whole disk would miss a single discarded replica.

**Test.** `TestTrustDiskIsNeitherAdvisedNorAppliedForAnEmptyReplica` failed without the fix.

**Cost.** A field in `ReplicaReport`, in protocol 7. An empty replica waits until the missing store is started or drained.

**An interrupted catch-up.** A second tester (a model) crashed all stores while the emptied one replayed the log. One entry made a replica trusted, because its floor was only in memory, and 10 of 80 results answered 404 or 202.
A replica that starts without data now saves its floor before its first entry, and counts as empty until its log reaches it. Unlike a boolean mark, that needs no second write. All 80 results are now kept.
The test is `TestTrustDiskIsNeitherAdvisedNorAppliedAfterAnInterruptedCatchUp`. The cost is one local key for each such replica. A catch-up that an earlier release began has no key, and is still trusted.
