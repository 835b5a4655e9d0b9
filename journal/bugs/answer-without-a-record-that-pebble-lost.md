# A leader answers without a record that its database has lost (open)

**Known since** [the partial verification at a start](../restart-with-many-results.md). No run has shown it: it needs a defect of Pebble, or of memory, that removes one record and leaves valid blocks. A disk's faults fail a block's checksum or the write chain.

**How it shows.** Until the scrub has read that group, which is right after a start and then hourly, the record looks like one that was never written. A saved ID then gets 404, or runs again.

| Option | Verdict, by reasoning only |
| --- | --- |
| A restarted store leads nothing until its first scrub has ended | A restart does not cause such a loss, so a store that keeps running is as exposed. It would leave the other stores with all leaders for 14 minutes after a day at 2,500 calls a second. |
| Check each miss against the key filter | Its false positives look the same. The index that has the exact hashes is unsorted, and 350 MB for 44 million keys. |
| Ask a second replica about each miss | Every new ID is a miss. The followers do apply it to their own records, and their checksums then differ, which the status reports, but after the answer. |

**Test.** `TestLeaderAnswersNothingWithoutARecordThatPebbleLost` is an expected failure.
