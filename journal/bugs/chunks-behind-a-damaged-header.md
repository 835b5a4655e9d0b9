# Chunks behind a damaged header vanished at a restart

**Found by** an independent tester (a model) of the stores, as a lead.

**Symptom.** Sectors of the newest segment were zeroed on three running stores, one store after the other, with a deploy and a healthy status between them. After a kill of all three,
each found about 100 of its 5,000 chunks, and the versions were lost, also those deployed after the damage.

**Cause.** A scan follows the lengths in the headers, and ended at the first invalid one. The running store had its index in memory, so it went on serving and appending behind that header.
The index file of a full segment came from the same scan, and so lacked those chunks too.

**Fix.**

- `Open` searches behind a damaged header for records that match their hash (`chunklog/resync.go`). That covers damage which no read has seen. It gives up after 3 MiB without a record, and
  after eight failed reads in that span, because a failing disk takes seconds for each.
- An index file is written from memory. A failed read seals the active segment and syncs its index file, so repaired chunks go to a new segment.

Dropping from the index what a scan would not find was rejected: a sole store would lose readable chunks.

**Tests.** `TestChunksBehindADamagedHeaderSurviveARestart` and `TestOpenFindsTheChunksBehindDamageThatNoReadHasSeen` failed before the fix. The file in `TestBadSectorHidesOnlyTheRestOfItsSegment`
failed only reads that began in the bad range. It now fails every read that touches it, as a disk does; the assertions are unchanged.

**Cost.** A damaged segment is read and hashed at each start until it is rewritten. The format is unchanged.
