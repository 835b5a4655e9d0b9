# Origin reads passed 3x during maintenance

Independent testers (models) of delivery found four ways past the bound.

## Fixed

**Restarted stores forgot their budgets**, so each round of restarting the stores and replacing the hosts cost one more read: 3.9x after three.
A store now demands a search before its first read of any chunk of a version that existed when it started, or when the list of stores changed.
The audit knows those versions. Saved read counts would not do, as a killed or wiped store lacks them. The case now stays at 1.0x
(`TestRestartedStoreDemandsASearchBeforeItsFirstRead`). Cost: such a version's first faults from the origin wait for a search of the cell.

**A wiped home host did not find the other home copy** when there were several cells: 4.1x after five rounds. The owner in the top cell searches
only one host of each other cell. The scheduler now tells each home host the other's address, which it asks first. The case now stays at 1.02x
(`TestHomeCopyComesFromTheOtherHomeHost`, `TestHomeHostsAreToldOfEachOther`). A wider search would not reach a fleet of 2,000 hosts.

**A kill of all stores lost up to a minute of `origin_read_bytes`**, because each save rewrote and synced the whole file. A store now appends each count within 10 ms,
and syncs within a second. Each record has a checksum: counts only rise, so one flipped bit would have spread to every store and stayed. The earlier format is still read.
`TestReadCountSurvivesAKillOfAllStores` was run without the fix, and failed; `TestCountsBeforeADamagedRecordAreKept` covers torn and flipped records.
Cost: one more sync a second on each store while the origin is read. Writing before each reply would make every fault wait for the store's disk.

## Open

| Case | Why | Expected failure |
| --- | --- | --- |
| Two hosts wiped in turn, each as soon as the status is fully replicated | The status ignores the hosts' copies. Storing ahead pauses under load, so counting them would leave a busy cluster not fully replicated without a limit. Not attempted. | `TestFullyReplicatedWaitsForTheCopiesOfAWipedHost` |
| Many rollbacks with caches of the documented size | Only current versions are pinned. Not attempted. | `TestOriginBoundHoldsOverRollbacks` |
| Caches smaller than the versions | No host can keep a copy, so the only way to hold the bound is to fail the invocation. | `TestOriginBoundHoldsWhenNoCacheCanKeepTheVersions` |
