# Finding damage to a store's files

## Problem

One flipped bit in the last record of Pebble's manifest lost about 70 of 200 acknowledged results, on a store that
reported itself fully replicated. Pebble reads an invalid record as the end of the file (`versionSet.load`), so the
table of the last flush disappears, while later write-ahead logs advance the applied index. Recovery polls compare
only the ends of logs, so they repair a lost suffix and cannot see a hole.

The first two attempts to reproduce it in a test lost no data. After one restart, the dropped table held the
directory, so the store rejoined as an empty one. After two, the last record was a compaction, whose missing inputs
Pebble does notice. The third restart ends in a plain flush, and a write disappeared.

## Options

| Option | Why not, or why |
| --- | --- |
| Parse the manifest strictly | A torn last record is normal after a power loss, and a deleted log has the same effect. |
| Hashes of all files, written at shutdown | No help after a crash. |
| Hash each state by a periodic scan at an agreed index | Nothing to check against at start, which is when it matters. |
| A sum of record hashes, updated by each write and saved with the applied index | Chosen. |

What the sum alone did not cover:

- **Range deletion.** Subtracting an expired bucket would read hours of results inside `Apply`. Each bucket has its
  own sum, which is dropped with it.
- **Holes in the Raft log.** A lost overwrite brings back an entry of an older term and leaves no gap. A checksum of
  the log needed the terms of replaced entries in the log writer. Instead each synced write sets a key with its number
  and deletes the previous one. Any lost run of writes leaves two keys.
- **A lost end.** Polls repair it with three stores, but a single store served old data. The number of the last
  write also goes to a file that is never synced. It is exact after a crash of the process and a lower bound after a
  power loss, and it costs no second sync.
- **Blocks that a scan skips**, such as Bloom filters. They ended the process at the first lookup, after the store had
  voted. The start validates every block of every table.
- **Panics and deleted evidence.** A writable open deletes the files that a damaged manifest omits, and reads tables
  on goroutines whose panics cannot be recovered. The check opens the database read-only first, at the price of replaying
  the write-ahead log twice.

## Comparing replicas

Data of the first release has no checksum. It gets one at the first start, which would also cover a hole that it already
has; only the other replicas can tell. Followers apply at different moments, so each report carries the checksum at the last
index that is a multiple of 1, 16, 256 and 4096. No history is kept, and no entry is added to the log.

A replica discards itself only when a majority agrees on another value at the same index. "I differ from both peers" was the first
rule considered, and one non-deterministic command would have made it erase all three replicas.

## Cost

A write must subtract the old record's hash. `BenchmarkCommit` at 60,000 commands a second, CPU time of three stores for one
command with two writes, alternating runs on 4 cores of a 32-core AMD EPYC machine with a load average of 85 to 110. Latencies
meant nothing under that load.

| Version | CPU time, µs | Without checksums, in the same series |
| --- | --- | --- |
| Look up the old value in Pebble | 70, 73, 74 | 61, 53, 54 |
| Keep the hashes of unbucketed records in memory | 52, 51, 46 | 51, 47, 50 |

The guess had been 1 µs for a lookup; it was about 3. With the hashes in memory, only the write of a result needs one, which this
benchmark does not include, and deleting a 6 MB event no longer reads it. An `Insert` method for keys known to be new would spare that
lookup too, but one wrong use would give all replicas the same bad checksum and stop every store at its next start.

`BenchmarkStart` verifies 2 million records of 200 bytes in 2.4, 2.6 and 3.2 s under the same conditions, from the page cache. The time
grows with the database. Sampling would be faster, but a store must not vote on records that nobody has checked.
