# A change of a schedule dropped the due times of an outage

**Found by** an independent tester (a model) of the core, by reading. The simulation reproduced it.

**How it showed.** Leaders returned after 40 s without any, and the function got another schedule at once. Most of the 40 missed due times never ran.

**Cause.** A new schedule moves each shard's cursor to the time of its receipt, past the due times that the shard has yet to make up.
That time could also be by a clock that no other had confirmed, so a store that had started 7 h ahead would skip 7 h of the new schedule.

**Fix.** The leader proposes such a change only once its clock is confirmed, and its own due times of the old schedule are enqueued up to the receipt.
Keeping the old expressions in the ledger would not delay the change, but needs a stored list of them and a cluster version.
An empty schedule and a deletion do not wait. They are how an operator stops the catching up after the restore of an old backup.

**Tests.** `TestChangeOfAScheduleKeepsTheDueTimesOfAnOutage` and `TestNewScheduleBeginsByAConfirmedClock`.

**Cost.** The change, and any later change of that function, is acknowledged only after one commit for each missed due time of a shard. At cluster version 8 that wait [is gone](pause-waited-for-a-replaced-schedule.md).
The entries that a shard takes from the catalog after an accepted loss do not wait.
