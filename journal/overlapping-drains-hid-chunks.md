# Overlapping store drains hid chunks

**Found by** an independent tester (a model) of the operator's tools. Three of six stores were drained at once over 20 Mbit/s links.
Of 8 accepted invocations of a 400 MB version that no host cached, 3 saved a platform error and 5 needed six attempts.

**Cause.** A store leaves the list once its Raft replicas have moved, and copies its chunks afterwards. A chunk whose three replicas
were all drained was missing on every listed store, which readers took as final.

**Fix.** Stores announce the removed stores that are still their peers. Hosts, gateways, backups and the audit ask those after the listed
ones. Not chosen: a listed store that forwards a miss, because it loads a connection's replies one at a time.

**Tests.** `TestChunkThatOnlyRemovedStoresHaveIsReadable` and `TestRemovedStoreIsAnnouncedUntilItStops`. They also cover the opposite
failures: an absent chunk is still reported, and a stopped store is no longer asked.

**Cost.** One more field in the announcement, which older nodes ignore. While a removed store is paused or has just stopped, the read of
a chunk that no store has waits for it, as for a listed store.
