# Hosts write their chunks back themselves

**Problem.** On a local cluster, deploys made first tries fail half a minute later: see [the bug](bugs/write-back-stalled-the-stores.md). Hosts store a new version at their link's rate,
into the page cache. The kernel then wrote gigabytes at once, and the stores' syncs waited behind them.

| Option | Verdict |
| --- | --- |
| A separate disk for the stores | It is no default, and a local cluster has one disk. |
| A lower fixed rate of storing ahead | It undoes the gain for a sale just after a deploy, and 64 hosts would still saturate the disk. |
| The cache's writer syncs each batch | A fault's chunk goes through the same queue, so the foreground would wait for the disk. Not built. |
| Write back in the background, and let storing ahead run only a few MB ahead | A host with its own disk of 50 MB/s could no longer take a version at its link's rate. Not built. |
| **Write back in the background, and let storing ahead run 5 s of that pace ahead** | Chosen. |

One goroutine calls `sync_file_range` for 1 MiB at a time, and waits for it. It then pauses for that time multiplied by its ratio to the shortest recent one. A host alone thus takes half of its disk's time. With n hosts, the pieces
ahead of a sync grow with the square root of n, by the queue model in the test. The allowance is a time and not a size, so the dirty pages of all hosts on one disk add up to about five seconds of that disk, however many they are.
Only storing ahead waits for it. Faults, working sets, and fills for running versions or lost copies do not.

"The shortest recent one" was at first taken literally, [which a clean piece defeats](bugs/clean-pieces-stopped-storing-ahead.md). The figures below precede that fix.

**Measured** on a 32-core AMD EPYC virtual machine with one disk and the kernel's default write-back times: 16 local hosts, 100 calls a second for 60 s, and three deploys of 300 MB at its start. The runs alternated.

| | First try, % | Longest successful call, ms | Peak of dirty pages, MB | Last deploy acknowledged, s |
| --- | --- | --- | --- | --- |
| Before | 89.35; 98.18; 98.03 | 929; 252; 324 | 5,845; 5,933; 5,934 | 33; 12; 11 |
| After | 99.82; 99.95; 99.97 | 159; 157; 82 | 1,358; 1,208; 909 | 14; 13; 13 |

Every run had stored the same 8.2 GB at its end. The first pair lost much CPU time to other tenants (617 and 171 core-seconds, against 39 to 100 in the others). The one run below 99.9% is in that pair, and its failures were not traced.

**Cost.** Chunks that a short-lived host would have deleted before the kernel's write-back now reach the disk. Separate machines were not measured.

## It does not always keep 99.9%

The same load at 10111750, on a 32-core AMD EPYC virtual machine that ran nothing else. The three versions had 327 MB each and little in common, so the cluster stored 18.5 GB, against 8.2 above.

| Run | First try, % | 503s; 429s, of 6,000 | p99; longest call, ms |
| --- | --- | --- | --- |
| 1 | 99.73 | 14; 2 | 38; 71 |
| 2 | 100 | 0; 0 | 22; 43 |
| 3 | **97.40** | 111; 45 | 50; 317 |

The 503s were late decisions, and the 429s a leader that did not answer. The machine waited at most 3 s for its host's CPUs in any run, so the disk is my guess. **They were not traced**: no log or time of a failure was kept.
