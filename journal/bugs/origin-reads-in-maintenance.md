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

**The status was fully replicated before a wiped host had its copies**, so hosts that were replaced in turn lost both. The scheduler now marks a version's home copies
as awaited when its home hosts change, which a new session also does. A host reports a digest of the awaited versions that it has stored, and the status waits until
that equals the scheduler's. A count would have been wrong while a plan is on its way.

- Storing ahead pauses in a surge and yields to busy processors, so a loaded cluster would never have recovered. An awaited copy does neither.
- A deploy is not awaited. It loses no copy, and every deploy would otherwise make the cluster degraded for some seconds.
- A copy for which the cache has no room counts as settled. The status has its own finding for that.

`TestFullyReplicatedWaitsForTheCopiesOfAWipedHost` was run without the fix, and failed. As an expected failure it had limited the hosts to 1 Mbit/s, at which its 25 MB cannot
arrive within its timeout; it now has 25 Mbit/s and the same assertion. `TestOnlyCopiesThatReplaceLostOnesAreAwaited` and `TestAwaitedCopiesAreStoredDuringAPauseAsFarAsTheyFit` cover the parts.
Cost: recovery from a host's fault lasts until the copies have arrived, and a host that crashes in a burst makes others fetch at `--store-ahead-mbit` during it. That was not timed.

## Open

| Case | Why | Expected failure |
| --- | --- | --- |
| Many rollbacks with caches of the documented size | See below. | `TestOriginBoundHoldsForEachRollback` |
| Caches smaller than the versions | No host can keep a copy, so the only way to hold the bound is to fail the invocation. | `TestOriginBoundHoldsForEachLoadWhenNoCacheCanKeepTheVersions` |

Both cases have one cause: the count is for a version's whole life, and a byte that no host has room for must come from the origin each time that it is needed.
The rollback test has caches of three times one version. Two home copies of the current version take two of the three, and the other version with its
record headers does not fit into the third, so every rollback reads some of it again, whatever is evicted. Rollbacks among three versions would read half of one at least.
A better choice of victims only raises the number of rollbacks that it takes. What would hold the bound is refusing a rollback or an invocation, which is worse than a read,
or resetting the count at a rollback, which weakens the promise.

Pinning all cached chunks of a version before fetching any was tried: 3.2x to 4.4x in five runs of the rollback test, against 3.8x to 4.6x in three without it. It was not kept.

A second attempt made a chunk's owner keep it when its version was unpinned, so that the hosts would not all evict the same chunks. It was not kept either.
These are the origin reads of one version, in three runs of the rollback test with other parameters:

| Versions | Both caches, in versions | Rollbacks | Unchanged | Owners keep their chunks |
| --- | --- | --- | --- | --- |
| 2 | 3 | 18 | 3.6x to 4.5x | 4.8x |
| 2 | 3 | 60 | 8.0x to 11.7x | 6.8x to 7.8x |
| 2 | 3.3 | 60 | 1.0x | 1.0x |
| 3 | 3 | 18 | 6.0x | 5.0x to 5.1x |
| 5 | 3 | 20 | 4.0x | 4.0x |

So the choice of victims is not the cause: a tenth more space already ends the reads between two versions. No policy can work in general. If the versions that are run in turn have
`S` distinct bytes and all caches hold `C`, at least `S - C` bytes are in no cache when a round begins, and the round needs them. After `n` rounds the origin has
sent `n(S - C)`, which passes `3S` for any `S > C`. Five versions are retained, so that also holds at the documented size, and without a second home copy.

### Verification of a bucket

With S3, the scrub reads each live object after its upload, after each start and daily, and a deploy reads the chunks that it shares. Three restarts of the stores read 3.01x without any host.
`TestOriginBoundIncludesTheVerificationOfABucket` is the expected failure. Damage under an unchanged ETag shows only in a read, so no bounded number of reads finds it over a version's life.

| Option | Result |
| --- | --- |
| Save each verification with its ETag, and after a start read one byte of an unchanged object, which shows a refusal | Built. Five restarts of the stores read 1.02x. The daily reads still pass 3x within three days, and a start no longer finds damage under an unchanged ETag. Not kept. |
| Double the interval after each read | The count still has no bound, and neither has the time for which damage is unknown. |
| Ask for the object's checksum | The server answers from its metadata, as for the ETag. |
| Have the server hash a copy of the object | Not tried. It takes a write request for each chunk and day, and proves nothing on a server that copies by reference. |
