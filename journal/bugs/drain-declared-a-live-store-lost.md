# A drain declared the disk of a store lost that was live when the command began

**Found by** an independent tester (a model) of the stores.

**Symptom.** Two of four stores were cut off when `burst drain store-4` began. 6 s later store-3 and store-4 crashed. store-3 returned empty, the partition healed, and store-4 returned intact 12 s later.
11 of 40 acknowledged results answered 404, although only one disk was lost.

**Cause.** The request waits up to 10 s at each gateway for a leader of the catalog, and the leader decided on its arrival whether the store was down.

**Fix.** Only a request with `disk_lost=true` declares a disk lost. The command sets it if its first status shows the store as down or dead, so not if that status fails.
Any other drain of a store that is down removes it once the others are fully replicated. The directory applies that rule too, because a store can be replaced between the drain's commit and its removal.
An independent tester (a model) of the operator's tools showed that case at 46abffe, with a crash 6 to 15 ms after the request: 31 of 120 results were lost in 3 of 3 runs.

**First attempt.** The parameter was `keep_disk`, with the opposite meaning. That protected the command, but a plain HTTP request and Go's `SetDraining` still lost the results: 11 of 40 over HTTP in 2 of 2 runs, and none in 2 runs with the fix.

**Rejected.**

- A field in the JSON body: gateways of earlier releases refuse unknown fields, so the new command could not have drained their nodes. They ignore a query parameter.
- The gateway checks on arrival whether the store is down. A client repeats the request at other gateways, so the arrival can follow the crash too.
- Refusing every plain request for a store that is down. The released API only promises to move work away, which needs no declaration.

**Tests.** `TestDrainThatWaitsForALeaderKeepsTheDiskOfAStoreThatCrashes`, `TestDrainKeepsTheDiskUnlessItsFirstStatusShowsTheStoreDown`, `TestGatewayDeclaresADiskLostOnlyOnRequest` and `TestNoTimeoutEndsTheWaitForALateStore`.

**Cost.** A field in `SetDrainingRequest`, in protocol 7. It is in the catalog's log too, where earlier entries lack it. If the first status fails, the drain of a lost store may wait until the command is repeated.
A plain request, as from an earlier release's command, no longer ends the wait of restarted stores for a lost one.
