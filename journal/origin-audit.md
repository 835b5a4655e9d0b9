# "Fully replicated" without the chunks

## How it showed

Independent testers (models) of delivery and of the operator's tools grew a cluster from one store to four, drained the first and paused it
for a few seconds. `burst drain` said "can be stopped" with 9% of the chunks copied, and the status was fully replicated. A tester of the
durability path damaged a shared chunk, and the next deploy was acknowledged on it: for a minute on disks, and for ever with S3.

## Cause

The status compared the listed stores with each other, and they agree when all lack a chunk. A drained store leaves the list as soon as
its Raft replicas have moved. A deploy trusted a verification of the last minute, or with S3 the existence of the key.

## Fix

- Each store audits its share against the catalog's versions (`origin/audit.go`), and reads what it lacks from the others. A status request
  waits for a pass that began after it, so a version that was just acknowledged counts. A version is checked once for each list of
  stores and each generation of the replica; after that a pass is one call to the catalog, which answers with a digest.
- With S3, the first pass lists the prefix. A failed read or a collection that misses a live chunk starts another.
- A deploy reads and verifies every shared chunk, and uploads a damaged one again.

Keeping the store in the state DRAINING until it had copied its chunks was rejected. A draining store is still in every replica set, a
silent one is removed all the same, and it says nothing about chunks that were lost in another way.

## Tests

`TestUnlistedStoresKeepTheOnlyCopiesAndDelayReplication`, `TestVersionThatEveryStoreHasLostIsReported`, `TestRetainVerifiesAChunkEveryTime` and
`TestDamagedObjectIsReportedAndReplacedByTheNextUpload`. Both drain cases and the corrupt chunk, on disk and in a bucket, were rerun and pass.

## Cost

A deploy hashes its shared chunks on each store again, which `deploy-throughput.md` measured as a third of a store's CPU with 320 deploys at once.
With S3 it downloads them. Neither was measured again. A drain does not end while a version is lost, until that function is deleted.

## Damage in S3 that nothing has read

The fix above left a corrupt or deleted object unnoticed until a host or a backup read it, and hosts with a cached copy never do. Disks had a scrub, and the bucket had none.

Each store now scrubs its share of the live chunks (`origin/bucket_scrub.go`). A listing shows an absent object, and through its ETag a replaced one. A read shows
the rest, once for each new object and then daily. Any failed read marks the chunk, whatever the error, and the audit reports it until a read succeeds.

| Option | Why not |
| --- | --- |
| List the bucket for each status request | A dashboard asks every few seconds, and a large bucket takes minutes to list. |
| Compare ETags only | A restarted store has nothing to compare with, and a server's own disk can rot under an unchanged ETag. |
| Not fully replicated until every object is read, as on disks | That takes hours after each restart with a large bucket. Only the first round counts, newest objects first. |

`TestDamagedObjectIsReportedWithoutARead` and `TestRestartedStoresAreNotReplicatedWithACorruptObject` were run without the fix, and failed.
`TestScrubReadsNeitherUnchangedNorCollectedChunks` guards the cost.

Cost: about 8,600 listings a day for each store, and one download of the live chunks after each deploy or start and each day, which `origin_read_bytes` does not count.
Damage is still unknown until the next round, as it is on disks until the next scrub.

## The scrub broke the bound on origin reads

A download after each start and each day passes 3x in three days. A store now saves the fingerprint of each object that it has verified, which answers the first objection
to ETags, and the daily check asks for one byte, which still finds a refusal. Five restarts of all stores had read a version five times, and now read it once
(`TestOriginBoundIncludesTheVerificationOfABucket`). What is given up is a server whose disk rots under an unchanged ETag: that is now found by the first host, deploy or backup that reads the object.
Asking S3 for the object's SHA-256, which is the chunk's name, would need no read at all, but objects of earlier releases have no such checksum.

## One loop for repair, audit and scrub

**Not built.** All three compare expected with present chunks, and a review proposed one reconciler.

| Option | Why not |
| --- | --- |
| One pass that does all three | A status request waits 1.5 s for the audit. A scrub takes minutes, a listing of a bucket seconds, and a call to a silent store 20 s. |
| One loop that starts each as a task | The same goroutines and states behind a table. |
| Delete the repair, and let the audit pull | This is the real saving, with the polling of every store by every other. But only the repair moves the chunks of a deploy that is not committed off a [drained store](bugs/drain-during-a-deploy-lost-chunks.md), and it works without the catalog. Intents would first have to list their chunks. |

A second reader ran that against SeaweedFS through a counting proxy, with a version of 27 MB. Its deploy, two hosts and the verification read 49 MB. Each restart of all three stores then read 1.0 MB of chunks, about 5 MB of listings, and nothing else.
I take those 54 chunks for the manifests. With the three files of verifications overwritten by random bytes, the stores read the objects once more. An object that was overwritten with as many random bytes while all stores were down was repaired after their start.

## S3's own checksum finds no rot

Asking S3 for an object's SHA-256 was proposed above as a check without a read. By [Amazon's manual](https://docs.amazonaws.cn/en_us/AmazonS3/latest/userguide/checking-object-integrity.html), S3 computes that value at the upload and stores it with the object,
so it stays the same under rot, as the ETag does. Only a job of S3 Batch Operations computes it again from the stored bytes, and that is no part of the object API that other servers implement. I ran neither.
Any check of the stored bytes reads them, and a periodic one passes every bound on a version's reads, so the limit stays.
