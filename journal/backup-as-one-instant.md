# A backup was no consistent cut

## How it showed

An independent tester (a model) of the operator's tools took a backup under 100 orders a second. After the restore, 7 of 525 orders had
their success but not their `Event` call, which then never ran. In a second case, 6 of 251 retries lacked the earlier round's call and charged under another ID.

## Cause

Each shard was copied at the time of its own export, so a caller's shard could be seconds later than its callee's.

## Fix

All leaders first confirm their leadership. Then each keeps new commands out of its log, waits for those in it, and opens a view. When all
views are open, they resume and confirm their leadership again, which proves that nothing was applied in between (`replication/cut.go`).
A hold ends by itself after 250 ms, and the backup then tries again with twice that. The catalog is still copied last.

Opening the views at once without a hold only narrows the window. A second pass for the missing calls would need the ledger's logic in the backup.

## Tests

`TestBackupHasAllShardsAtOneInstant` saw rounds 1 and 10 in two shards before the fix. `TestBackupStartsAgainAfterALeaderDies` covers the retry. Both cases were rerun and pass.

## Cost

Commits wait for about one commit and two round trips, once for each backup. Every view stays open until its shard is copied, which delays
the freeing of expired results. If a store dies during the copy, all shards are copied again, and the file holds both copies.

## One store's return ended a backup

A reviewer (a model) read that six failures of leaders end a backup. One fault is enough for that: a store that returns takes its leaderships back one by one, and each
move can end an attempt, which was repeated at once. With 96 shards under the race detector, 5 of 136 backups failed during four restarts.

A change of leader before anything is written now counts for nothing, and attempts are spaced by up to a second. None of 121 backups failed in the same run.
`TestBackupOutlastsLeaderChangesBeforeItsCopy` failed without that. Holds that time out stay limited to six, because they delay commits, and so do failures during the copy,
because each adds to the file (`TestBackupLimitsTheCopiesThatItWrites`).
