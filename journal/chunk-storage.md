# Chunk storage and compression

## Segment files for both the cache and the origin

A file per chunk costs an inode operation per fault and an fsync per chunk at deploy. An LSM tree rewrites
immutable values. I built neither. `chunklog` appends to segment files and keeps the index in memory: a read is one
`pread` and one SHA-256, 33 us for 26 KiB on an AMD EPYC. The cache evicts whole segments, so its reported size is
the size of its files. It is two logs (S3-FIFO), because under LRU 6,000 rarely used versions would flush a hot one.

**Wrong guess: scanning record headers at start is cheap.** It is with 64 KiB chunks in the page cache. With 16 KiB
chunks, readahead reads the whole file: a store with 9 GB took 25 s to start, and Raft waited for it. The origin now
keeps an unsynced, checksummed index file per segment. Opening 1 GB cold went from 2.35 s to 0.22 s (`BenchmarkOpen`,
busy machine). The scrub that followed took 15% of a store's processor in a burst, and is now paced. The cache still
scans, so that its size stays exact.

## Upload

A host that sent three copies would need 2.9 s of its link for 120 MB. It sends each 1 MB batch to one store, which
forwards it. The first version cancelled an attempt after 2 s and tried the next store. Against a bucket with slow
replies, attempts kept failing and starting over. Attempts are now hedged and left running, within [a bound](bugs/slow-bucket-multiplied-uploads.md).

S3 has no way to restart a grace period and delete conditionally, so collection and deploys exclude each other through a
lock object and the deploy's intent. A test holds a deletion open while a deploy needs that chunk.

## Compression

126 MB of Python 3.11 and its libraries, one run on a busy AMD EPYC, so the speeds are only indicative
(`go test -run '^$' -bench Compression -benchtime 1x ./internal/delivery/chunk -sample FILE`). Ratio, and MB/s to encode:

| zstd level | 16 KiB | 64 KiB | 256 KiB |
| --- | --- | --- | --- |
| fastest | 3.01, 109 | 3.22, 88 | 3.40, 89 |
| **default** | 3.16, 47 | 3.39, 63 | 3.57, 41 |
| better | 3.23, 28 | 3.48, 22 | 3.68, 31 |
| best | 3.39, 8 | 3.69, 9 | 3.92, 13 |

A chunk is encoded once and sent thousands of times, so the default's 5% over the fastest level is worth its time. The
best level would gain 8% more, and cost over 30 core-seconds for each deploy of 300 MB.

## Chunk size

Broadcast of 24 MB to 16 hosts at 1 Gbit/s, quiet 32-core EPYC, three runs:

| Raw chunk | Time, ms | CPU, ms per MB and host |
| --- | --- | --- |
| 16 KiB | 477 / 508 / 521 | 17-19 |
| 64 KiB | 358 / 366 / 317 | 10-12 |
| 256 KiB | 255 / 253 / 239 | 9-10 |

Broadcasts prefer large chunks and faults small ones: on 128 hosts over 22 machines, `burst` had a p99 overhead of 378,
282 and 350 ms with data chunks of 64, 16 and 8 KiB (one run each). So data chunks are 16 KiB, and working sets are
packed into 64 KiB.

## Processor time

A broadcast's profile is flat: socket writes 16%, cache writes 13%, copies 10%, SHA-256 9%, socket reads 7%, AES 7%.
Three changes were measured only together (bad2f73 against cef5e9b, quiet, alternating, medians of three): one system
call for all TLS records of a flush, batched cache writes, and a bulk window of 3 MB instead of 1.5 MB.

| | Before | After |
| --- | --- | --- |
| CPU per fault, killed root | 484 us | 430 us |
| CPU per MB, one binary tree | 12.4 ms | 10.4 ms |
| 100 MB to 16 hosts | 1,192 ms | 951 ms |

Answering a fault on the stream's receiving goroutine would save one hand-off, but delay the answers to probes. My
measurement of it failed on the busy machine, and I left it out.
