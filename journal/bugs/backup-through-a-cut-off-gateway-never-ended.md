# A backup through a gateway that was cut off never ended

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The gateway was cut off from the other nodes while it copied the shards. `burst backup` printed nothing and still ran after 900 s.

**Cause.** The copy failed after 30 s without a message, but its retry opened the exports without a deadline. The copy of the catalog had no deadline at all.

**Fix.** The same 30 s bound the opening of each export, with the search for its leader, and each message of the catalog. In the tester's case the command now fails after 60 s.

**Other streams,** by reading. The backup's catalog calls and chunk reads have timeouts. Watches are meant to last, and end with a change of the leader. A store keeps its view of a shard
until the export's connection ends. That has no timeout, because a shard waits for all earlier ones, at the speed of the client.

**Cost.** A backup fails if a group has no leader for 30 s. It used to wait.

**Test.** `TestBackupFailsIfALeaderStaysSilent`.
