# Restarting a store that holds a day of results

**Status:** built.

## Problem

A start read every table twice and then every key again, for the filter that answers the lookups of new IDs. The filter turned itself off at 33 million keys of one bucket, which 12 shards reach at 9,300 calls a second.
[The earlier rule](store-damage.md) was that a store must not vote on records that nobody has checked.

## What a start has to rule out

Pebble checks each block when it reads it, and the store then exits without an answer. Its open checks that each table of the manifest exists with its size. So only one kind of damage can give a wrong answer: a **lost batch**,
when a damaged manifest or log ends early and later writes survive. The write chain shows that only if the lost part has a synced write, and the parts of a state transfer have none.

| Option | Verdict |
| --- | --- |
| Follow and vote at once, and lead only after the scan | After a power loss of all stores, nobody leads for as long as before. |
| Put every batch into the write chain | The batches then need one order, so a log write waits behind each import part. It does nothing for the filter. |
| Save the filter's bits | Its newest level changes everywhere, so each checkpoint writes all of it, and the keys since then need a log anyway. |
| Shorter buckets | Each one adds a lookup for every new ID, and their length is a rule of the state machine. |
| **An index in each batch** | The hashes of its new keys, and its change of the bucket's checksum. Chosen. |

The changes add up to the checksum only if no batch is lost, and the same comparison shows that the hashes are complete. So the index needs no format version: one that does not add up, as in a bucket of an earlier release, is ignored, and that bucket is read as before.
It costs 8 bytes of disk for each key. The filter has no limit now, and takes 2 to 4 bytes of memory for each key.

A database of up to 64 MiB is still read whole, which repairs a damaged block without an exit. A larger one is scrubbed right after the start, at 8 times the usual rate. Until that has ended, no other store deletes a damaged database on the strength of this one.

**What is given up.** A single record that Pebble itself has lost is found by that scrub and not before the first answer, as it is on a store that keeps running.

## Measurements

`BenchmarkManyResults -benchtime 40000000x`: one bucket with 44 million records of 38 bytes, 1 GB of tables in the page cache, on three cores of a busy Intel Xeon virtual machine that other tests shared in the first and third run.
It opens the database and loads the state, without Raft. Larger results lengthen only the whole verification.

| Run | Start, s | With the whole verification, s | Filter, in the background, s | A new ID among the first 2 million; after the start, µs | The same in CPU time, with compactions |
| --- | --- | --- | --- | --- | --- |
| 1 | 7.5 | 11.9 | 14.7 | 3.0; 8.2 | 3.9; 5.3 |
| 2 | 5.8 | 12.2 | 4.6 | 3.2; 3.5 | 4.0; 6.5 |
| 3, which no longer waits for a compaction | **0.64** | 18.5 | 20.0 | 3.4; 6.9 | 4.3; 5.5 |

A new ID is as fast only in the run that had the cores to itself, and costs 1.2 to 2.5 µs more CPU time, or up to 5 µs more over the whole filling, which is compaction. That is on three replicas under 2% of a call's cost at 2,500 a second. Until the filter is built, lookups go to Pebble.

## Wrong guesses

- The first partial start took 6 s with next to no CPU time. Pebble's `Open` flushes the write-ahead log, and then waits for the compaction that the flush has started. A large database is now opened once without compactions first.
- The mark that makes the next start discard a damaged database was not synced, and did not have to be while every start found the damage again. The first test lost it in a power loss, and the store exited at every start.
- The manifest's test passed with flipped bits but took 12 s under the race detector, which looked like Pebble's search for the flipped bit. It was the test's own 200 lookups for each case.

With the comparison of the sums removed, `TestPartialVerificationLetsNoDamagedResultBeRead` fails on a truncated manifest.
