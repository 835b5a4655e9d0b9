# A late store counted as a lost disk

**Found by** an independent reviewer (a model) of the durability path.

**Symptom.** All nodes lost power, one store lost its disk, and another returned intact after more than 2 minutes, as the manual
allows. With six stores, 30 of 100 acknowledged results were gone and ran again; with four, 16. A rolled-back disk had the same effect.

**Cause.** A restarted replica polls the other voters to learn what it may have forgotten. The timer that moves a silent store's replicas
also took that store out of the poll, so the empty replica elected the lagging one. A draining store left the poll after only 2 s.

**Fix.** A store that was replaced stays in the poll while it is a voter. A draining store that fails is removed only once every group is
fully replicated without it. Only `burst drain` of a store that is down during that request marks its disk as lost; the mark is cleared if
the store returns, and a removal that the catalog carries out later never sets it. A removed store is polled while it is live.

Keeping the silent store in every poll would have stopped all re-replication, since the new replica polls too. A replica may therefore
skip stores that are leaving if a majority of the voters shows that it is no voter and no promotion is pending.

**Tests.** `TestNoTimeoutEndsTheWaitForALateStore`, and `TestSimulationWithLateStoresAndForeignDisks` with three, four and six stores, of which
9 of 12 seeds fail without the fix. The first version of that fault chose its three stores at random and never failed; it now takes those of one shard.
Both of the reviewer's cases were rerun on real processes: 100 of 100 and 80 of 80 results equal.

**Cost.** With four or more stores, if one is down for good and another restarts before their shards have moved, those shards wait for an
operator. They used to resume after 2 minutes. `burst status` names the remedies.
