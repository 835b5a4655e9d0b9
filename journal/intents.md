# Intents for working sets and backups

## Problem

A deploy commits an intent before it uploads, and collection respects open intents. Two other users of chunks had none.

- A host uploaded a learned working set and then committed it. On the stores' disks, the upload restarts each chunk's
  grace period. A bucket cannot do that, so a sweep could delete an old object that the host had just found present.
  In `TestBucketOrigin`, 118 requests of one upload had no intent.
- A backup listed the roots before and after it copied the state. A function that was deployed and deleted in between was
  in neither list, yet the shards copied meanwhile had it as current. The restored cluster accepted its
  invocations and had none of its chunks.

## Decision

Both open the same intent as a deploy, under a name that no function can have. While a backup's intent is open, the catalog
forgets no retired version. That also keeps the record of a deleted function, so the restored catalog deletes it from every
shard, and a caveat in the manual is gone.

| Alternative for the backup | Why not |
| --- | --- |
| Parse the copied shards for the versions that they name | Finds the version, but its chunks may be collected by then, and the function stays callable. |
| List the roots after each shard | Only narrows the window. |

An intent expires after an hour by the leader's clock, so each user checks at its end, through the log, that its intent was
still open. A wrong clock can then fail a backup or an upload, but not damage it. A backup renews its intent, and does not
count as an upload, or a long one would stop every sweep of a bucket.

Hosts have since stopped publishing working sets (`residency.md`), which leaves the backup as the only other user.

## S3 settings

minio-go's credential chain hides each provider's error and ends in unsigned requests, and its one provider for
instance, container and web identity roles can only be turned off as a whole. The AWS SDK's default chain now supplies the
credentials, and minio-go still makes the requests. A store also puts, reads, lists and deletes one object at start. The price
is that a store cannot restart during an outage of the bucket.
