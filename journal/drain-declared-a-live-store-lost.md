# A drain declared the disk of a store lost that was live when the command began

**Found by** an independent tester (a model) of the stores.

**Symptom.** Two of four stores were cut off when `burst drain store-4` began. 6 s later store-3 and store-4 crashed. store-3 returned empty, the partition healed, and store-4 returned intact 12 s later.
11 of 40 acknowledged results answered 404, although only one disk was lost.

**Cause.** The request waits up to 10 s at each gateway for a leader of the catalog, and the leader decided on its arrival whether the store was down.

**Fix.** A request with `keep_disk` never declares a disk lost. The command sets it unless its first status shows the store as down or dead, so also if that status fails. The same scenario keeps 40 of 40 results.

**Rejected.** A field in the JSON body: gateways of earlier releases refuse unknown fields, so the new command could not have drained their nodes. They ignore a query parameter.

**Tests.** `TestDrainThatWaitsForALeaderKeepsTheDiskOfAStoreThatCrashes` and `TestDrainKeepsTheDiskUnlessItsFirstStatusShowsTheStoreDown`.

**Cost.** A field in `SetDrainingRequest`, in protocol 7. It is in the catalog's log too, but Apply does not read it. If the first status fails, the drain of a lost store may wait until the command is repeated.
A request without `keep_disk` has its earlier meaning, and so has the window.
