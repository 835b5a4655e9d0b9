# A schedule's missed due times ran out of order

**Found by** an independent tester (a model) of the core.

**How it showed.** With `--max-concurrency 1` and a due time each second, a restart of all nodes was followed by due times that
started before earlier ones, in 3 of 3 runs. The same backlog from a pause kept its order.

**Cause.** Each shard makes up its own due times, one commit at a time. Between two of them its backlog can be empty, and it
then reported the present as its watermark. The asking shard kept that value, and never asked again for the whole outage.
A shard's own ordinary events overtook its missing due times in the same way.

**Fix.** The walk of a schedule publishes the first due time that it may still enqueue. That bounds the shard's watermark and
its own selection, as a record in the backlog does, and each step of the walk serves whatever waited for it.

**Test.** `TestDueTimesOfAnOutageStartInOrder` had an overtaking of 39 s without the fix. A uniform commit delay did not show the bug,
because the walks then outrun the promotions; it needs commits that are late at random.

**Cost.** After an outage, a function's later events wait until every shard has made up its due times, at any cap.
