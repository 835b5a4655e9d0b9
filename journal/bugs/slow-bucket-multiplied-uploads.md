# A slow bucket got every batch of a deploy from every store

**Found by** an independent tester (a model), while tracing a timeout of `TestBucketOrigin`.

**How it showed.** With five stores and a mock S3 that serves 300 requests a second without an error, S3 sent 3.5x a version's size during its deploy, and received over 4x its new bytes.
At 120 requests a second, a deploy of 34 MB had not finished after 700 s.

**Cause.** The uploader repeated a call on one more store every 2 s, and left the earlier attempts running. It took the duration of a call for evidence about the store, but all stores
share the bucket, so each repetition lengthened the other calls and caused more repetitions.

**Options.**

| Rule | Why not, or what it does |
| --- | --- |
| Cancel the earlier attempt | The first design. Against a slow bucket no attempt ever ends; see [chunk-storage.md](../chunk-storage.md). |
| Repeat only when the store misses a probe | A store that answers probes but has a slow or dead route to the bucket would hold its batches until the bucket's timeouts and retries have passed. |
| Stores report their progress | It changes the protocol, and a store that progresses very slowly still holds its batches. |
| **Chosen:** repeat freely for a store that misses a probe, and otherwise for at most 3 of the 24 batches, once each | A shared slow bucket gets at most an eighth more requests at once. The batches of one slow store pass through the three slots in turn. |

The first three were rejected by reasoning, and not built.

**Result.** The same case sent 0.93x and received 1.47x, against 0.86x and 1.00x without the rate limit (one run each, on overloaded cores).
The received share exceeds an eighth, probably because the new bytes are in a few batches, which all get a slot.

**Cost.** In simulated time, 24 batches that all begin at a reachable store that hangs end after at most 10 s, not 3 s. A paused store costs up to 3.5 s, not 2 s, and then gets no new batches.

**Tests.** `TestSlowBucketDoesNotGetEachBatchFromEveryStore` counted 576 overlapping reads of 192 objects before the fix. `TestUploadIsRepeatedForAFaultyStoreButNotForASlowOrigin` has the other cases.
