# Collection deleted chunks that were needed

An independent tester (a model) of the origin's collection found three cases, with the real grace of one hour.

## A late deletion in S3

The sweeping store was cut off for 50 s. Its lock expired after 45 s, a deploy then counted on the objects, and the store's kernel delivered
the deletion at 55 s. The acknowledged version could not run, and every backup failed.

Nothing bounds a request in flight, so no expiry can make such a key safe. A lock now lists its keys, and is removed only after a single,
answered attempt; the client's retries are off for deletions. A deploy uses no key that a lock lists, and writes `HASH.1` instead. A read that
misses `HASH` lists `HASH.*`. Deploys no longer wait for a sweep, and the stores' clocks no longer have to agree with the bucket's within 30 s.

Making deploys wait for the 15 minutes that a signature lasts was rejected: it fails deploys, and relies on a server's timeout.

Cost: two more requests to read such a chunk. A lock whose deletion was not answered stays for 30 days.

## A drained store deleted the only copy

A removed store is a replica of nothing, and the others agreed with each other, so its next collection deleted everything. A store now
deletes a live chunk only if it is listed itself and the audit (`origin-audit.md`) has found every replica complete.

## A deploy between two stores' collections kept two replicas

Two copies made the upload skip the chunk, and nothing told the third store. Retained chunks now join the repairer's queue. The audit also
finds them, and restarts the grace period of what it counts, so that a collection with an older list of versions cannot delete them afterwards.

## Tests

`TestLateDeletionRemovesNoChunkOfALaterUpload`, `TestUnlistedStoresKeepTheOnlyCopiesAndDelayReplication` and
`TestStoreRecoversTheChunksOfAVersionThatItHasCollected`. The three cases were rerun on a build whose only change is a grace of 40 to 100 s, and pass.

The SeaweedFS test "a deploy does not count on a chunk that is being deleted" required the deploy to wait. It now requires that the chunk
of a deploy which finished before the deletion is readable after it.
