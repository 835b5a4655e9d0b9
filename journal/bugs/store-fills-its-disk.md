# A lagging store filled its own disk for good

**Found by** CI, in `TestAcceptedResultsLargerThanTheDiskAllCommit`, and traced by an independent tester (a model) of the stores.

**Symptom.** 130 results of 6 MB, one store on 768 MiB, and that store paused for 10 s. It reached 0 bytes within 10 s of resuming and
stayed there. Accepted invocations kept their 202, and every new ID got 429.

**Cause.** Admission used each store's present free space, and a store that lags looks roomy. Catching up checked nothing. At 0 bytes the
flush that frees logs and the commit that expires results both wait for space, and the store's report still held back all large results.

## Fix

The store itself keeps its room (`replication/space.go`, `statespace.go`).

| Free space | What the store does |
| --- | --- |
| Below the reserve | Hands over its leaderships, and holds large results until it has |
| Half a margin less | Declines entries and states, except new entries of a group that has no quorum without it. The leader keeps no log for it. |
| Any | Takes a smaller state in place of its own, which is how it loses expired results without applying the log |

A store that cannot write no longer counts in the others' admission. The number of memtables follows the disk's size, because Pebble keeps
one recycled log of 35 MiB for each until the next start.

## Attempts

| Attempt | Least free space |
| --- | --- |
| Each state is checked alone, before its transfer | 0 MiB: four states of 65 MB fitted one by one, and their compaction then did not. The invocations did finish. |
| Transfers reserve their estimate, and a replica that the quorum needs has no limit | 288 MiB; but 0 when an independent tester (a model) of this change paused a second store for 8 s |
| **Being needed only lowers the limit for catching up** | The same, and the second case passes |

Not built: a ballast file, which helps only after the disk is full; and declining only committed entries, which sheds nothing while
the store keeps up.

**Tests.** `TestStoreKeepsItsReserveAndCatchesUpWhenItHasRoom`, `TestStoreUsesItsReserveForAQuorum`,
`TestOneSmallDiskFallsBehindAndCatchesUpAfterExpiry`. The test that first failed is unchanged, and takes 40 s instead of 100 s.

**Cost.** While a store declines, its groups have two current replicas, and the status says so. A store with a large database that has
fallen below its limit catches up only after space is added or most results have expired. Disks under 4.3 GiB absorb smaller bursts of writes.
