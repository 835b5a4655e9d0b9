# A store at a dead store's address counted as two replicas

**Finder.** An independent tester (a model) of the operator's tools saw the wrong status, and suspected the uploads from reading the code.

**Symptom.** core-3 dies, and its rebuilt machine joins as core-4 at the same address. The status listed core-3 as up, so `BurstStoreUnreachable` could not fire.
While core-2 could not write chunks, a deploy was acknowledged although some chunks were only on core-4. After the loss of that one disk,
the version lacked chunks for good. Both were shown on separate processes.

**Cause.** The origin's calls and the status went to an address, and credited the answer to the name that the list has for it. That
covers uploads, repair, the checks of collection and of a drain, the comparison of `--origin`, and the decision that a miss is final. Raft's links already named their receiver.

**Fix.** These calls carry the store's name in their metadata (`Endpoint.GetNodeConn`), and a node with another name answers `Unavailable`, as a dead store's address does.
Removing equal addresses from the list was rejected, because one machine may have several addresses. A field in each request would need a check in each handler.

**Cost.** One header for each such call. A deploy now waits while two of a chunk's three replicas cannot take it, as it does without a reused address.

**Not changed.** Hosts fetch chunks by address, and verify them by hash. Before a miss costs an attempt, `CheckReadable` asks the stores by name.

**Tests.** `TestStoreAtAReusedAddressCountsAsOneReplica`, `TestStoreAtAReusedAddressReportsOnlyItsOwnMiss` and `TestDeadStoreIsDownWhileAnotherStoreHasItsAddress`.
`TestUploadsSucceedBesideAReusedAddress` covers the choice of another coordinator.
