# A gateway's stalled disk hung every deploy

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With one core's file system frozen, no `burst deploy` ended, although two other gateways were healthy. `burst status` did not name the node.

**Cause.** The operations on a bundle's spool had no timeout, and the gateway still answered pings, so the client waited. Nothing read `StoreStatus.IsDiskStalled`.

**Fix.** Each create, write, read and close of a spool runs in a goroutine, for which the request waits 10 s. While one is overdue, the others get 503 at once,
so blocked threads do not accumulate, and the client moves to another gateway. The status has a finding for each stalled store. It does not name a node that is only a gateway; the 503 gives the cause.

**Cost.** A goroutine and a copy for each read and write of a bundle. The first deploys after a stall wait 10 s.

**Tests.** `TestStalledDiskFailsSpoolsUntilItResumes` and `TestStatusNamesAStoreWithAStalledDisk`. With `fsfreeze` on real nodes, 3 of 3 deploys hung before, and 3 of 3 took 14 s after.
