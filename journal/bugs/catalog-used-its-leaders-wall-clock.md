# The catalog used its leader's own wall clock

**Found by** an independent tester (a model) of the core, by reading. The catalog's fixture reproduced it.

**How it showed.** With wall clocks 7 h ahead of the cluster time, `prewarm --at` in a quarter of an hour was refused as past, and an intent's age was wrong.
By reading, a failover to such a store also ran stored prewarms early, and ended the intents of running deploys and backups. One to a store that is behind made uploads look too young for the collection of chunks.

**Cause.** Commands were stamped with the leader's wall clock, and stored times were compared with that of whichever store led later.

**Fix.** Both use cluster time. Until that is confirmed, no stored prewarm runs, a new one with `--at` gets 503, no intent expires, no absent host is forgotten, and an open upload stops the collection.

**Tests.** `TestPrewarmIsScheduledByClusterTime` and `TestIntentAgesByConfirmedClusterTime`.

**Limit.** A command is still stamped while the clock is unconfirmed, because refusing all would stop the leases of hosts. A deploy that begins just then on a wrong clock has an intent of the wrong age.
