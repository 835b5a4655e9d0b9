# The status was fully replicated before a restarted store had read its payloads

Found by an independent tester (a model). Two stores returned in turn with one changed byte in the same result's file, and the third then returned empty. The status was fully replicated
1 s after each start, so each fault was allowed, and the result was lost. The files were read at 32 MiB/s, which is 50 minutes for 100 GB. The same gap for the results of a large database was a known issue, and made `burst verify` stop on a false alarm.

**Cause.** The status counted only damage that had been found.

**Fix.** A store reports itself as unverified until it has read all records and payloads, and one collection has followed up, which also finds the missing files. `fully_replicated`, a drain and the deletion of a damaged
database wait for that. The first pass over the payloads now runs at the rate that the commits leave, and unpaced on an idle store.

**Cost.** Each step of a rolling restart waits for that pass. With 2,000 results of 5 MB on each of three idle stores (one machine with 32 EPYC cores, page cache dropped), the time from a
store's restart to `fully_replicated` was 4.8, 5.0 and 5.2 s, against 0.83 to 0.89 s at ebdd70f1, in alternating runs. One `cat` read the same files at 0.6 to 0.75 GB/s, so the disk is the limit.
The pass was not timed under load.

**Test.** `TestRestartedStoreIsNotReplicatedBeforeItHasReadItsPayloads`.
