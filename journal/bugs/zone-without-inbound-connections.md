# A zone that accepted no connection stopped every invocation

Found by an independent tester (a model), with six stores in three zones and one wrong inbound firewall rule. None of 60 IDs had a result after a minute.

**Cause.** Failed probes counted only if they singled out one store. The zone's two stores kept their leaderships, and one of them, as the catalog's leader, ended the epochs of the healthy zones' nodes.

**Fix.** The links also count as failed if the stores that somebody cannot dial are a minority of every group, and all others can dial each other. The rule does not look at zones.

**Test.** `TestSimulationOfAZoneThatAcceptsNoConnection`.
