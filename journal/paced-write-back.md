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

## It does not keep 99.9% on a disk that slows down (open)

The same load on 32-core AMD EPYC virtual machines that ran nothing else, though their hosts had other tenants. The three versions had little in common, so the cluster stored 18 GB, against 8.2 above.
The first row is at 10111750, and the others at 2162ef43. The last two logged each piece, and are shorter, so their shares are not comparable. The last ends before the writes do.

| Machine | Requests in a run | First try, % | The disk |
| --- | --- | --- | --- |
| 1 | 6,000 | **99.73**; 100; **97.40** | Not traced |
| 2 | 6,000 | 100; **99.78**; **98.87** | Slowed down in the last two |
| 3 | 4,500 | 100; 100; 100; 100 | Never slowed down |
| 4 | 3,000 | **99.17**; **98.67**; **98.37** | Slowed down in all |

**Trace.** The failures come in the seconds in which the virtual disk takes about 200 to 600 MB/s instead of 700 to 1,900. That began 11 to 15 s into the load, after 6 GB or more; why is not visible from inside the machine.
The median piece then takes 4 to 6 ms instead of 1.5. The stores' syncs take 3 to 7 ms on average, and the longest of a second exceeds 32 ms on all three stores at once, some with the warning `slow log write`.
A separate process's `fdatasync` of 4 KiB takes up to 22 to 88 ms, against under 16, so the delay is not in the stores. The CPUs are mostly idle. Decisions miss their 50 ms: 178 of the 195 failures were those 503s, and the rest 429s.

The pacer does what it was built for: only about two pieces are in flight. But it bounds the queue and not the load. In its model, one host uses 50% of the disk's time, four use 84% and 16 use 93%, and on this disk the syncs of a saturated second are too slow.
I inferred that idle time would cure it, which the next section refutes. `TestWriteBackLeavesIdleTimeOnASharedDisk` is an expected failure for that share.

**A wrong guess.** I thought that the estimate of the idle disk, which grows 1% a piece, would come to include the queue. It does rise, from 0.7 to as much as 2 ms, but failures begin at 0.8. Growth of 1% a second shortens the simulated queue of 16 hosts only from 2.6 to 2.3 pieces.
On machine 3 that variant had 100% three times, and 93.6% in a run that waited 571 core-seconds for its host's CPUs. It never met the slow disk otherwise, and was not kept.

## Four other pauses, none of which was kept

The load and the kind of machine are those of the last section, and the code is c4eb3bfd with a switch for the pause. The variants took turns. Here d is a piece's time, r its ratio to the idle disk's,
and f the time of an `fdatasync` of a clean file after the piece, which only flushes the device. A run meets 99.9% with at most 3 failures of 3,500, or 6 of 6,000.

| Pause | Failed first tries in 35 s | In 60 s, on another machine | Peak of dirty pages, GB | 90% stored after, s (of 60) |
| --- | --- | --- | --- | --- |
| d r, as now | 39; 175; 3 | 5; 88 | 2.7 to 3.7 | 19; 27 |
| The same, with f as a part of d | 11; 7; 7 | | 3.5 to 4.0 | |
| d r + f² / 1 ms | 3; 19; 8 | | 3.5 to 4.4 | |
| d r³ | 0; 0; 0 | 25; 7; 1 | 7.1 to 8.3 | 53; 30; 19 |
| d r³, but at most 32 d, and at least d r | | 19; 50; 54 | 3.2 to 5.3 | 40; 35; 35 |

**The cube looked like the fix, but the short runs ended before its writes did**, with up to 45% of the pieces left. In the long ones it missed the goal twice in three.
It also doubles the dirty pages, which the kernel may then write at once, and by its formula a host that waits for a CPU during a piece would rest for a second from r = 6 on, instead of from about 38.

**Idle time is no cure on this disk.** With the cube, 24 first tries failed in three seconds in which the whole machine wrote 44 to 61 MB, with 0.1 to 0.2 pieces in flight.
The separate process's sync took 28 to 39 ms in them. In another run it took 23 ms at 7 to 12 MB/s, after the writes had ended, and one request failed. The slowness is thus below the virtual disk, and a queue in the machine does not explain it.
Whether our earlier writes cause it or other tenants do is not known, since no run was without deploys. The flush's median rises from 0.3 to 1.4 ms in such seconds, so it does detect them, but pausing by it left 3 to 19 failures.

Of the five runs of the present pause, two met the goal and the worst had 95.0%. With those above, 10 of 18 have missed it. A pacer that passes `TestWriteBackLeavesIdleTimeOnASharedDisk` may therefore fail less, but would not keep the promise here.
What is left is to write less, since 16 hosts store the same chunks on one disk, or to take the sync out of the decision, which promise 1 forbids. A physical disk was not measured.
