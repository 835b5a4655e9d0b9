# The check of room before a drain counted no chunks

**Known since** [that check](../room-for-moved-replicas.md), by reading. The simulation reproduced it.

**How it showed.** One of four stores leaves, and each of the others gets a third more chunks. Their repair may write until half a margin above the reserve, which is beyond the limit of admission. So a move that had passed the check could get every function refused.

**Cause.** The stores reported only the sizes of their shards.

| Estimate of a store's chunks after the move | Verdict |
| --- | --- |
| Its present chunks, times the ratio of the numbers of stores | Wrong for a replacement. When a fourth store is added to replace a dead third, the two others still hold every chunk and get none. It would hold the takeover on full disks. |
| The sum of the versions' `stored_bytes` | Versions share chunks. |
| **From the chunks of which a store is a replica now** | Built. Divided by its expected share, that is the size of all chunks, whatever has yet to be collected. |

**Fix.** Each store reports its chunks and that total (`origin/chunksize.go`). The forecast gives each staying store its share of the largest total, and subtracts what it has. A growth below a quarter of the margin counts as none,
because the total is a sample, and a full store that does not grow must hold up no move.

**A regression.** The first version gave all stores equal shares. An independent tester (a model) had four stores in zones of 2, 1 and 1, and a drain that fitted got 409 for the two that held every chunk already. With equal zones it counted too little.
`tree.ComputeReplicaShares` now has the exact expectation of the ranking. Ranking a sample of hashes would take tens of milliseconds on the store's loop, by my estimate, and err by more than the tolerance.

**Tests.** `TestReplicaSharesAreThoseOfTheRanking`, `TestOnlyTheZoneOfALeavingStoreGetsItsChunks`, `TestTakeoverWaitsUntilTheOtherStoresHaveRoomForItsChunks`, `TestSizeOfAllChunksIsKnownBeforeMovedOnesAreCollected` and `TestReplacementMayBecomeAsFullAsTheOtherStores`.

**Cost.** A store reads its index of chunks when the list of stores changes, or its chunks have changed by a 64th. Stores of cluster version 7 report none, and are forecast as before.
