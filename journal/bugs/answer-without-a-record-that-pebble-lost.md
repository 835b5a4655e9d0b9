# A leader answered without a record that its database had lost

**Known since** [the partial verification at a start](../restart-with-many-results.md), by reading. No run has shown it: it needs a defect of Pebble, or of memory, that removes a record and leaves valid blocks. A disk's faults fail a block's checksum or the write chain.

**How it showed.** In a test that deletes a record. Until the scrub had read that group, which is right after a start and then hourly, the record looked like one that was never written. A saved ID then got 404, or ran again.

**Cause.** Nothing but the sum over a whole group knew that the record should exist.

| Option | Verdict |
| --- | --- |
| A restarted store leads nothing until its first scrub has ended | A restart does not cause such a loss, so a store that keeps running is as exposed. It would leave the other stores with all leaders for 14 minutes after a day at 2,500 calls a second. |
| Check each miss against the key filter | Its false positives look the same. The index that has the exact hashes is unsorted, and 350 MB for 44 million keys. |
| A filter without practical false positives | It doubles the memory for each key, and covers no queued record. |
| Ask a second replica about each miss | Every new ID is a miss. |
| Store a hash of each key in sorted order | A scan cannot use it, and a collision, which a client can construct, would stop all replicas at once. |
| **Store each key a second time, in another range** | Built. The others were rejected by reasoning. |

**Fix.** The batch that adds or deletes a record does the same with a copy of its key (`keycopies.go`). A lookup that passes the filter and misses then looks for the copy, through the same iterator, and a scan walks both ranges. A copy without its record
stops the store before it answers, as a damaged block does, and its next start rebuilds it. Both are read from one view, so no concurrent write can look like damage.

The copies are local, and need no cluster version. The previous release deletes records and leaves their copies, so a rollback and a second upgrade would have found "damage" on every store. Each batch therefore also saves the checksum of
the records, and a start deletes the copies if the state has another one.

**Cost.** `BenchmarkManyResults -benchtime 3000000x`, three alternating runs on five busy cores of an Intel Xeon virtual machine, in CPU time with compactions:

| | Before | After |
| --- | --- | --- |
| A new key, µs | 5.1, 5.2, 4.8 | 6.4, 6.9, 7.8 |
| Tables, MiB | 69 | 101 |

That is 11 bytes for a key with 8 random ones. A result has two keys, so I estimate 4 µs and, with a UUID, 85 bytes more on each replica.

**What it does not find before the scrub.** The loss of a record and its copy together, of a record from before the upgrade, or of only the newest value of a record that was overwritten. Results are never overwritten.
`TestLeaderAnswersNothingWithoutARecordThatHasNoKeyCopy` is an expected failure for the first two. Any number of local copies can be lost together. Copies for earlier records would need a pass over the whole
state that is atomic with each deletion, where a mistake stops every store with a false alarm. It was not built. Earlier results expire within one and a half retention times of the upgrade, but the catalog's records stay.

**Tests.** `TestLeaderAnswersNothingWithoutARecordThatPebbleLost`, `TestReadFailsExactlyIfItWouldPassOverALostRecord` and `TestRecordThatAnEarlierReleaseDeletedIsNoDamage`.
The first one had deleted its record through the store's own cache, which now deletes the copy too. It deletes it in Pebble instead, and requires the stop and the rebuilt record.
