# Restore speed

Unless a figure says otherwise, it comes from a quiet 32-core AMD EPYC virtual machine with Linux 7.3, at commit 1bcfd7b,
with all isolation and cgroups on. Images are in the page cache of a local disk, not on FUSE. Each cell lists three runs
in order, and each run takes new snapshots.

    go test -run '^$' -bench 'Latency|Throughput|Cold' ./internal/host/sandbox

## Results

| | Python, 300 MiB table | Go, 32 MiB heap | Node, 1 million objects |
| --- | --- | --- | --- |
| Restore to first response, p50 (ms) | 2.1, 2.4, 2.5 | 2.8, 3.1, 2.9 | 5.5, 5.7, 9.9 |
| Goal (ms) | 3 | 1.5, **missed** | 6, missed once |
| p99 (ms) | 3.2, 3.7, 3.5 | 4.3, 5.5, 4.6 | 7.4, 8.8, 12.8 |
| Private memory and page tables (KiB) | 744, 780, 760 | 664, 844, 728 | 1,192, 1,200, 5,456 |
| Restore, invoke and kill, one host (per s) | 2,954, 2,880, 2,734 | 2,650, 2,777, 2,465 | 1,671, 1,217, 1,224 |
| Cold start in the same sandbox (ms) | 1,196, 1,160, 1,182 | 40, 36, 36 | 831, 744, 705 |

The third Node snapshot wrote to three times as much memory in every copy. See [V8's sweeping](#v8s-sweeping).

## CRIU

The same Python initialization, checkpointed by CRIU 4.1.1 from Debian 13, with no namespaces. The process answered on a
named pipe, because that CRIU cannot dump a TCP listener on this kernel. The time runs from starting `criu restore -d` to
the first response; the `criu lazy-pages` daemon was started beforehand and not timed. Each figure is the median of 11.

| | ms |
| --- | --- |
| `criu restore` | 248, 234, 265 |
| `criu restore --lazy-pages` | 81, 72, 77 |
| burst | 2.1, 2.4, 2.5 |

## Where the time goes

On the shared development machine, at a moment when it was 94% idle, a Python restore took 4.0 ms: 0.05 ms to take a
prepared sandbox, 1.4 ms for the stub's 66 mappings and its mounts, and the rest in the interpreter. A second invocation
of the same copy took 0.44 ms, so about 2 ms is first-touch page faults, of which 160 copy a page. In Go a second
invocation took 1.0 ms, two thirds of the goal with no restore at all.

## What was tried

| Change | Effect alone |
| --- | --- |
| Populate the pages that earlier copies wrote (`MADV_POPULATE_WRITE`), while the process has one thread | Alternating, 150 restores each, development machine, p50: Python 3.90 to 3.90 ms, Node 8.26 to 8.24 ms, Go 4.64 to 3.89 ms. **Dropped**: it needs a learning step in every host, and would still leave Go far from its goal. I had expected the exception to be the cost of a fault; for Python it is evidently the page. |
| A full garbage collection before Node's snapshot | V8 was in the middle of incremental marking, and every copy finished it. p50 fell from 49 ms to 8 ms and private memory from 10.4 MiB to under 1 MiB (development machine, under different loads). |
| `GOMAXPROCS` by memory size, not the builder's 32 cores | The restore program of the Go function shrank from 33 kB to 21 kB with its thread count. Its time was not measured alone. |

Two choices follow the prototype's measurements and were not measured again: neighbouring mappings are merged, and
mappings are spread over eight data files to divide the inode lock.

## The mount lock

One host restored Python and Go at the same rate, although their restores differ, so the limit was in what they share.
Sampling wait channels during the throughput benchmark showed most blocked sandboxes in `do_lock_mount`, `copy_mnt_ns` and
`vfs_open_tree`, which all take the kernel's one mount semaphore. Each start made about a dozen such calls: it copied a
base namespace, mounted `/tmp` and `/proc`, cloned the root, and moved four mounts.

I had put as much of this as possible ahead of demand, which hides latency but adds calls. Now the first restore of a
version builds a namespace with the root and `/dev`, and each start copies it and mounts `/tmp` and `/proc`. With the
teardown, that is four acquisitions. The tables above predate this change (b80a6fb).

| `-bench AndKeep -benchtime 1500x`, alternating, busy development machine | Before | After |
| --- | --- | --- |
| Python restores a second, two runs | 491, 1,175 | 805, 1,361 |

On the quiet machine, alternating 9115d72 and b80a6fb, the gain is within the noise. So the lock matters when its holders
are preempted, and I was wrong to take it for the limit of an idle machine.

| | Before | After |
| --- | --- | --- |
| Python p50 (ms) | 2.9, 2.5, 2.5 | 2.7, 2.7, 2.4 |
| Go p50 (ms) | 3.1, 3.1, 3.5 | 3.4, 3.2, 2.8 |
| Node p50 (ms) | 6.7, 10.8, 10.3 | 6.1, 5.9, 5.9 |
| Python restores a second, one host | 2,310, 2,575, 2,886 | 2,579, 2,827, 2,933 |

The two slow Node runs are the snapshots that write three times as much memory, not an effect of mounts. One host stays
under the goal of 4,000 a second while four together pass it, so the remaining limit is probably inside one host: its
eight launchers, or its one image's inodes. I have not found which.

## V8's sweeping

About one Node snapshot in three restored in 10 ms with 5 MiB of private memory on the quiet machine. The figures here are
from four cores of the shared development machine, beside other load, with Node.js 20.20 and the heap of 1 million objects.

With an empty handler, only 2 of 172 snapshots were unusual (856 and 1,036 KiB against about 620), and the extra pages were
in the `malloc` heap. My first guesses, transparent huge pages and glibc sorting its free lists, were wrong: huge pages
are off unless requested, and freeing 50,000 buffers before the snapshot changed nothing. A handler that compiles 300 small
functions, and so allocates in the old generation, made it reproducible, and only with the large heap. Comparing a copy
with its snapshot showed pairs of list pointers changing from zero across the `malloc` heap.

My reading: `gc()` returns while pages are still being swept, and a second call only finishes the first one's sweeping and
starts its own. V8 links the swept pages into its free lists when an allocation first finds them empty, which writes to
the header and the free-list nodes of every page. Whether a copy's first invocation gets there depends on how much
free memory happened to be linked at the snapshot. `v8.getHeapCodeStatistics()` iterates the heap, which completes
sweeping first.

| Before the snapshot, compiling handler | Snapshots with about 1,300 faults and 2.9 MB, not 640 and 1.4 MB | Median of 7 restores, range over snapshots (ms) |
| --- | --- | --- |
| `gc(); gc()` | 11 of 12 | 13.3 to 19.2 |
| `gc(); gc(); getHeapCodeStatistics()` | 0 of 12 | 10.9 to 13.9 |
| `gc(); getHeapCodeStatistics()` (adopted) | 0 of 12 | 10.3 to 13.7 |
| `gc(); gc()` and a scavenge, on one core | 3 of 5 | not compared |

The first three rows alternated in groups of six. The empty handler's usual cost is unchanged, at about 370 faults. I never
saw the full 5 MiB here, so the quiet machine's case is explained by inference. `BenchmarkFirstInvocation` in `test/corpus`
has the compiling handler with both heaps.
