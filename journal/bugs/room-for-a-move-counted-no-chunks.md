# The check of room before a drain counted no chunks

**Known since** [that check](../room-for-moved-replicas.md), by reading. The simulation reproduced it.

**How it showed.** One of four stores leaves, and each of the others gets a third more chunks. Their repair may write until half a margin above the reserve, which is beyond the limit of admission. So a move that had passed the check could get every function refused.

**Cause.** The stores reported only the sizes of their shards.

| Estimate of a store's chunks after the move | Verdict |
| --- | --- |
| Its present chunks, times the ratio of the numbers of stores | Wrong for a replacement. When a fourth store is added to replace a dead third, the two others still hold every chunk and get none. It would hold the takeover on full disks. |
| The sum of the versions' `stored_bytes` | Versions share chunks. |
| **From the chunks of which a store is a replica now** | Built. Times the number of stores, that is the size of all replicas, whatever has yet to be collected. |

**Fix.** Each store reports its chunks and that total (`origin/chunksize.go`). The forecast divides the largest total among the stores that stay, and subtracts what each has. A growth below a quarter of the margin counts as none,
because the total is a sample, and a full store that does not grow must hold up no move.

**Tests.** `TestTakeoverWaitsUntilTheOtherStoresHaveRoomForItsChunks`, `TestSizeOfAllChunksIsKnownBeforeMovedOnesAreCollected` and `TestReplacementMayBecomeAsFullAsTheOtherStores`.

**Cost.** A store reads its index of chunks when the list of stores changes, or its chunks have changed by a 64th. Stores of cluster version 7 report none, and are forecast as before.
