# A large store exited on an unreadable block at every start

Found by rerunning an independent tester's case (a model's): one sector of a table fails with EIO while results are saved and expire.

A compaction that gets EIO ends the process and leaves no mark, because the error may be transient and the next start used to read every table.
[The fast restart](../restart-with-many-results.md) reads only part of a database above 64 MiB. The store therefore started, ran the same compaction, and exited 200 ms later, for ever. The other stores served, and no data was lost.

| Option | Verdict |
| --- | --- |
| Mark the database as corrupt | One passing error would discard an intact database. |
| Verify everything unless the last run finished its scrub | It needs two restarts, and makes any quick second restart slow. |
| **Mark a read that fails with EIO, and verify everything at the next start** | It is in the file system's wrapper, so it covers compactions, scrubs and lookups. |

**Test.** `TestStartAfterAReadErrorVerifiesALargeDatabaseWhole`. The tester's case failed in both runs before the fix.
