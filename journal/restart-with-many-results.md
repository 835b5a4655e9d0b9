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

## Wrong guesses

- The mark that makes the next start discard a damaged database was not synced, and did not have to be while every start found the damage again. The first test lost it in a power loss, and the store exited at every start.
- The manifest's test passed with flipped bits but took 12 s under the race detector, which looked like Pebble's search for the flipped bit. It was the test's own 200 lookups for each case.

With the comparison of the sums removed, `TestPartialVerificationLetsNoDamagedResultBeRead` fails on a truncated manifest.
