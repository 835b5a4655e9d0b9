# A move passed the check of room, and every function got 429

**Found by** an independent tester (a model) of the operator's tools, in two ways.

**How it showed.** Six stores had 77% of their `--result-quota`. A drain gave one of them 8 shards and 103%, and was not refused. With zones and disks 44% full, two drains each doubled one store, and the second made the cluster `failing`.
The first of those never ended, because its store refused even 10 MB of chunks.

**Cause.** [The check](../room-for-moved-replicas.md) allowed one short store, since admission ignores the fullest disk. But admission ignores no quota, and the check counted only the stores that grow, so each move got the exemption anew.
It also took a store above its reserve for one that can take chunks, whose repair stops half a margin earlier.

**Fix.** A move is also held if

- it leaves two or more disks short, and more than were short or down before;
- it leaves a quota short, unless another store already has as many shards in a quota that is no larger;
- a store that grows ends less than a quarter of a margin above the limit of the repair of chunks, in a cluster that keeps them on the stores. Without that quarter, the tester's first drain still passed, and stopped 1 MiB short.

The exceptions are for a replacement, which must become as full as the others. Comparing its forecast bytes with theirs would need a tolerance, and the number of shards does not.

**Tests.** `TestMoveIsHeldIfItWouldMakeAdmissionRefuse` and `TestMoveIsForecastForDiskAndQuota`.

**Cost.** More takeovers wait for room, with one replica fewer meanwhile.
