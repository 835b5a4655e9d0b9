# The commit path

## Problem

An invocation waits for two commits, one of them before its start. The goal of 30,000 starts/s means
60,000 commands/s. The bound for one commit is a round trip and an `fdatasync`.

## Design

One event loop drives all groups with Raft's asynchronous storage writes. One writer syncs for all of them,
so the syncs per second do not grow with the groups. Commands that wait for a group share one log entry,
which divides Raft's own costs (a clone of each entry, a key in the database, a message to each follower).
An append that only announces a commit index is held until the next tick and usually dropped.

## Measurements

`BenchmarkCommit` and `BenchmarkFailover`: three stores and the generator in one process, 12 shards, TLS on
loopback, 1 Gbit/s shaped links, one shared disk, on an otherwise idle 32-core AMD EPYC at commit 6236abc.
A command has 300 bytes, looks up one new key and writes two on every replica. CPU covers the whole
process, including one waiting goroutine per command that the generator used then. Three runs each, of 2
to 5 s.

| Commands/s | p50 (ms) | p99 (ms) | CPU per command (µs) |
| --- | --- | --- | --- |
| 500 | 0.78-0.90 | 1.6-2.6 | 1,385-1,607 |
| 4,000 | 1.13-1.24 | 3.6-4.4 | 872-923 |
| 4,000, beside back-to-back 6 MB commands in another group | 1.85-2.08 | 29-31 | 1,290-1,295 |
| 60,000 | 2.7-3.1 | 25-59 | 227-232 |
| 200,000 | Not sustained: one run finished at 63,000/s with seconds of backlog, two ended with errors | | |

60,000/s is therefore near the ceiling of this setup, and its p99 was above the 50 ms decision limit in two
of three runs. A profile at 200,000/s, on a busy machine, put a third of the CPU in the lookup during apply
and much of the rest in the collector, which scanned the generator's goroutines. The generator now waits
with one goroutine per group, and lookups reuse an iterator; the table was not measured again after that.

From a store's failure until a client had written to all 13 groups took 9-18 ms after an exit (median of
three failovers in each run; worst 22 ms) and 130-142 ms after silence (worst 145 ms).

## Each change alone

The same runs, with one change undone:

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| Values from 32 KiB in blob files; small commands beside 6 MB ones | p50 4.1-5.1, p99 38-75 ms | p50 1.9-2.1, p99 29-31 ms | Clear gain, but withdrawn |
| Zero-filled log files, at 4,000/s | p50 1.14-1.38 ms | p50 1.13-1.24 ms | Within the noise here |
| 6 entries in flight for each group instead of 2, at 60,000/s | p50 3.3-3.7 ms, 163-172 µs | p50 2.7-3.1 ms, 227-232 µs | 35% more CPU for 0.5 ms |
| Followers apply once a tick, at 60,000/s | 223-227 µs | 227-232 µs | No gain here |

Blob files were on for these measurements and are off now, so the "without" column is the current figure
for 6 MB commands. `TestStoreWithCorruptFilesIsRebuilt` had a case for them, which passed several times and
then failed in CI: when a blob file cannot be opened, Pebble 2.1.7 passes nil to `reportCorruption`, which
panics before the `DataCorruption` listener runs. A compaction can hit that on Pebble's own goroutine, where
no `recover` of ours applies, and the store would crash at every start. The case went with the feature; its
large value is now in the corrupted table instead.

The last three were made for separate machines, where an earlier burst had shown syncs of 2-4 ms, a round
trip of 2-4 ms, commits of 4-16 ms and costly wake-ups. Their gain there was not measured one by one.
A later run with all of them, on six stores with 512 hosts at 5,000 starts/s, had syncs under 0.5 ms at the
median and commits under 4 ms at the median and 16 ms at p99 (histogram bounds), but on other machines.

- **Zero-filled logs.** Pebble reserves a new log with `fallocate`, so each sync also commits the file
  system's journal. Alternating 4 kB appends on ext4, 1,500 each, synced in 0.37 ms at the median that way
  and in 0.19 ms over written zeros.
- **Entries in flight.** At 2,000 starts/s a shard gets 330 commands/s. With 8 ms commits that is 2.7 in
  flight, so a limit of 2 queued them. On a fast network the lower limit is the better trade.

## Looking up a new invocation ID

The first guess was that Bloom filters on every level were enough. Pebble's `Get` never uses those of the
last level, which holds most results, so each new ID read and decompressed a block. `BenchmarkMissingKey`,
4 million records in the page cache, on a busy machine:

| Lookup | Time |
| --- | --- |
| `Get`, one run | 15.0 µs |
| An iterator with `UseL6Filters`, one run | 4.2 µs |
| The same on a batch, three runs | 3.0-3.5 µs |
| One iterator reused for a whole apply batch, three runs | 2.1-2.5 µs |

What remains under load is the search of the memtables' skip lists, which have no filter.

## Not solved

- A 6 MB entry shares the write-ahead log and the sync with all groups, and small commits beside such
  entries have a p99 of 38-75 ms. A separate file for large entries would be the next step.
- On a machine with several times more runnable threads than cores, the 60,000/s run loses leaders: the
  timeout adapts only after the first two gaps.
