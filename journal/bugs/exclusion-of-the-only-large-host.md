# A rerun waited for hosts that were too small for it

**Found by** an independent tester (a model) as a lead from the code. The scheduler's simulation showed it; it was not run on a cluster.

**How it showed.** A run of 800 MB had failed twice on the only large host, which excluded that host. A busy host of 512 MB remained, and the run got no slot.

**Cause.** An exclusion held while any other host worked. A host that is too small takes a run only when it is empty.

**Fix.** Such a host no longer counts if an excluded one is large enough. `TestExcludedHostIsUsedIfNoOtherIsLargeEnough` fails without it, and checks that a host which is merely full still counts.

**Cost.** A failing host that alone is large enough can use all attempts.

## Across cells

The wait remained if every host of the large host's cell was excluded, because stores choose cells from summaries that lack the sizes of hosts. The expiry of
exclusions ends it after 10 s, but not for the last two attempts.

**Fix.** A cell's refusal says that all its hosts are too small, and the store then chooses as if that cell did not exist. The largest size in the summary would not do,
since only schedulers know what a run uses. `TestExcludedCellIsUsedIfNoOtherHasALargeEnoughHost` and `TestRerunPassesOverMoreSmallCellsThanItHasRounds` fail without it.

**Cost.** Such a rerun waits 250 ms in each small cell. If every host is too small, an empty excluded one may take it. One optional field between nodes.
