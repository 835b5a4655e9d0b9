# A rerun waited for hosts that were too small for it

**Found by** an independent tester (a model) as a lead from the code. The scheduler's simulation showed it; it was not run on a cluster.

**How it showed.** A run of 800 MB had failed twice on the only large host, which excluded that host. A busy host of 512 MB remained, and the run got no slot.

**Cause.** An exclusion held while any other host worked. A host that is too small takes a run only when it is empty.

**Fix.** Such a host no longer counts if an excluded one is large enough. `TestExcludedHostIsUsedIfNoOtherIsLargeEnough` fails without it, and checks that a host which is merely full still counts.

**Cost.** A failing host that alone is large enough can use all attempts.

**Left.** Stores choose cells from summaries that lack the sizes of hosts, so the wait remains if every host of the large host's cell is excluded.
`TestExcludedCellIsUsedIfNoOtherHasALargeEnoughHost` is the expected failure. Adding the largest size to the summary has not been tried.
