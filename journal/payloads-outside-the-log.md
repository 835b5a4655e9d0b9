# Large events and results outside the Raft log

**Status:** built.

## Problem

A 1 MB event was written to the log and to the state of each replica, and then copied by flushes and compactions. It shared one
write-ahead log and one sync with every group, and later entries of its shard could not commit before it had crossed the link. With one shard and
1 Gbit/s, one event of 5 MiB gave 503 to 2 of another function's 12 or 13 submits.

## Who has the bytes

| Option | Verdict |
| --- | --- |
| The origin's chunk store | Its placement, collection and read budget are those of versions, and it may be S3. |
| Pebble's value separation | It leaves the bytes in the log, and [crashes on a damaged file](store-commit-path.md). |
| Sync on any two replicas, and repair the third later | A payload would have a quorum of its own. Votes, recovery polls, changes of replicas and the placement over zones would each have to ask about it. |
| **A replica syncs a payload before its entry enters the log** | Every argument about a committed entry holds for its payload. None of that code changed. |

A follower that lacks a payload holds the append, and those behind it, while it reads the payload from the leader or another replica. To Raft that is a slow network.
That rule alone is safe, but it would block the shard. So the leader first tells its followers to read the payload, and proposes the entry when a quorum
has it. If that fails, it proposes anyway. Commands that were submitted later can therefore commit first. The coordinator's simulation has that as a fault.

Followers pull, and nobody pushes. With a push, the append to the slower follower overtakes the payload, and it would be fetched a second time.

A follower reserves disk space before it fetches. At first only the append was checked, which follows the write: each group of a nearly full store
wrote a payload before it declined, and twelve of 6 MB filled the disk of `TestAcceptedResultsLargerThanTheDiskAllCommit`.

## The reference

The [agreement on formats](formats-of-cluster-version-6.md) had a SHA-256. It is 128 random bits and a length instead.

- Equal events would share a file, which needs a reference count across buckets that are deleted without being read.
- A result is read in parts of 64 KiB, and each needs a checksum of its own anyway. It is seeded with the ID and the index.
- Three replicas would hash every byte again.

The replicas' state checksums cover the references, and each file covers its own bytes. A leader that is given wrong bytes replicates them, as it did before.

The state keeps a payload by an empty record whose key is the reference: among the keys on disk for an event, and in the result's bucket for a body or a failed event.
An export replaces that record's value with the bytes and an import does the reverse, so state transfers, their pacing and space limits, backups and restores needed one line each.

The call journal needs nothing: it omits every answer above 16 KiB, and reads that from the callee's result. The saved error of a failed run is still an ordinary entry of the log.

## Files and their collection

Segments would save a file's creation, but an event lives for milliseconds or days, so they would need compaction. There is one file for each payload.

Deleting at the apply of a completion was rejected: the log may still be needed by a follower, a backup may hold an older view, and expiry, lost proposals, moved replicas and crashes would each
need a rule. One collector lists the files, and deletes those that neither the log nor the state names. It rests 30 times as long as it scans, so garbage stays in proportion to what is kept.
A payload counts toward the size of the log, or a log of 1 MB would keep gigabytes. The same scan finds missing files.
At first it forgot a damaged file that only the log named, as after a restart before the log is applied again. One run in twenty of a test showed that.

A payload that no replica has intact cannot be read, and `burst status` names the stores. At first it failed every backup and state transfer of its shard until it expired: skipping it
was rejected, because a move of replicas could then delete the last good copy on a store that is down. An export now omits it once every replica has answered that its file is missing or fails its checksums.
An I/O error or a silent replica is no such answer. The record keeps its empty value, so the receiver reports the same loss. An earlier release refuses that record, as it would have refused the export.

## Measurements

The first build cost more than it should have: a fifth of a store's CPU was `memclr`. gRPC's buffer pool has no size between 32 KiB and 1 MiB, and clears
the whole buffer for each part of 64 KiB. The transport now adds the sizes between.

The first threshold was 64 KiB, which was a wrong guess. Stores' CPU in ms for each call, with two clients, three shared and very busy cores, one run of 3 s each:

| Bytes | Event in the log | Event in a file | Result in the log | Result in a file |
| --- | --- | --- | --- | --- |
| 0 | 3.0 | 3.6 | | |
| 70,000 | 5.3 | 9.8 | 8.7 | 15.5 |
| 140,000 | 6.7 | 10.2 | 10.3 | 13.3 |
| 280,000 | 12.9 | 14.5 | 16.4 | 16.8 |
| 1,000,000 | 34.5 | 31.5 | 55.0 | 38.0 |

A file adds a round and two syncs, about 4 ms here. The threshold is 256 KiB, from which a gateway also allows more time for its decision.

The case of 5 MiB above gave no 503 to 15 submits, in each of six runs. Its test depended on timing, so `TestCommandsCommitWhileAPayloadIsBeingReplicated` replaces it.

The guarantees still allowed those 503s, so the case was run again on an idle 32-core AMD EPYC, with one shard and links of 1 Gbit/s. For 5 s each, 1, 4 or 16 clients sent events of 5 MiB, or 1 or 4 asked for such results, while
another function got about 180 submits a second. In three runs all 13,519 of those were accepted, with a p99 of 4 to 21 ms, against 3 to 4 ms without payloads. The limit was deleted.

On an otherwise idle 32-core AMD EPYC with one disk: three stores, one gateway, two hosts, a Python handler, random bytes, Poisson arrivals. Three alternating runs of 4 s, or 8 s for the last
two rows, of commits 0d009609 and 9cc87c89. The second also has other changes of that half hour. The CPU is that of all three stores, with their idle work.

| At 50 calls a second | In the log | In files |
| --- | --- | --- |
| CPU for a small call, ms | 8.1, 8.6, 7.7 | 8.3, 9.2, 8.5 |
| CPU for a 1 MB event, ms | 60.0, 37.0, 39.2 | 26.7, 26.2, 25.1 |
| CPU for a 1 MB result, ms | 74.2, 55.6, 59.7 | 32.0, 31.0, 29.3 |
| MB written for an event | 5.9, 6.3, 7.0 | 3.0, 3.0, 3.0 |
| MB written for a result | 13.9, 13.5, 14.3 | 3.0, 3.0, 3.0 |
| Another function at 2,500 a second beside the events: not accepted, of 20,000 | 18, 0, 0 | 0, 0, 0 |
| Its p99, ms | 34.4, 30.8, 30.5 | 33.8, 19.3, 20.9 |

The goal of 12 ms for an event is missed: it costs 17 to 18 ms more than a small call. In a profile on busy cores, the file's write and sync were 23% of a store's time, sending to followers 15%,
receiving from the gateway 9% and the release to the host 6%; system calls were 38% and copies 10%. Plain frames in place of gRPC would save some of the copies. Sending a payload to the second follower cannot be saved.
Up to 1% of the large events themselves got 429, before and after.
