# A new store joined a cluster whose last upgrade was never finalized

Found by an independent tester (a model).

**Cause.** A binary runs at `clusterversion.Oldest` at least. The previous release accepts that protocol while its own cluster is
still one version lower, but refuses the new store's snapshots. An emptied store could then never catch up.

**Fix.** A store exits, and names `burst finalize`, when it meets a store of the previous release and neither has reached `Oldest`.
An upgrade by a restart of all nodes meets none.

**Test.** `TestStoreRefusesToJoinAClusterWhoseLastUpgradeIsNotFinalized`.
