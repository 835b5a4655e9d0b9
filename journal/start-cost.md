# What one start costs on a small host

## Problem

On two-core virtual machines whose hypervisor takes free memory back, a fresh page costs about 20 µs. A host starts 20 sandboxes a second
in a burst. With the version in its page cache, 100 such hosts had a median overhead of 41 ms for `inventory` (Python), but 76 ms for `loyalty`
(Node.js) and 87 ms for `cards` (Go). In one host's profile, restoring Node.js took 23% of the two cores, and clearing its pages 12%.

Figures below are from two pinned cores of a shared 32-core AMD EPYC virtual machine with Linux 7.3, at a load average of 30 to 80, with
cgroups and 300 MB of state on a local disk. Counts are stable, and times only comparable within a row. `BenchmarkHeapStart` repeats them.

| At first | CPU of the copy (ms) | CPU of the host | Mappings | Faults | Private pages | Page tables |
| --- | --- | --- | --- | --- | --- | --- |
| `inventory` | 7.4 | 4.2 | 67 | 445 | 244 | 50 |
| `loyalty` | 24.8 | 4.6 | 1,440 | 884 | 443 | 221 |
| `cards` | 7.2 | 4.5 | 43 | 363 | 209 | 49 |

## Late timers

Node.js and Go took 20 ms longer than Python to return from a hold of 3 s. I first suspected the network namespace, or faults after the handler.
But Python sleeps in `clock_nanosleep` and the others in `epoll_wait`, whose timeout the kernel lets slip by 0.1%, or by **0.5% at a positive nice
value**. Sandboxes ran at 5, so the burst's hold of 11 s could end 55 ms late.

The host's threads now run 5 steps higher and the sandboxes' at the former value, normally 0. The autogroups keep their values, so the weights
are as before. With two hosts and a hold of 3 s, one run each, the median overhead less the median start fell from 19.6 to 8.8 ms for `cards` and from
22.7 to 13.8 ms for `loyalty`. For `inventory` it was 6.7 and 7.4 ms.

On 100 two-core hosts, the median overhead then fell from 87 to 39 ms for `cards` and from 76 to 45 ms for `loyalty`. That is one run each, with other changes
between them, which took `inventory` from 41 to 28 ms.

## Node.js

Each row adds one change to the row above. Times are alternating runs of 50 starts, old against new.

| Change | Mappings | Faults | Private pages | Page tables | CPU of the copy (ms) |
| --- | --- | --- | --- | --- | --- |
| None | 1,441 | 862 | 444 | 226 | |
| Occupy V8's address hints | 78 | 853 | 417 | 87 | 24.4, 23.6 to 11.4, 12.8 |
| Fill `malloc`'s free chunks | 207 | 675 | 301 | 84 | 12.1, 12.5, 12.3 to 11.2, 12.1, 12.7 |
| Warm up timers | 159 | 617 | 277 | 88 | 12.3, 11.4, 14.3 to 10.3, 10.4, 12.2 |

**Hints.** V8 asks for each 256 KiB page at a random address below 64 TiB. Each was a mapping, with an `mmap` and a `madvise` in every restore,
and each touched one needed two page tables. No V8 flag turns that off. The tracer reserves the range right after `execve`, so the kernel ignores
the hints and places the pages side by side. The remaining mappings are separated by pages that V8 has freed, and their number varies between deploys.

**Free chunks.** A comparison of a copy with its snapshot showed 224 modified pages in the `malloc` heap, most with a few changed words.
An addon now allocates every free chunk before the snapshot, so a copy's allocations are consecutive. Pages are cheap on this machine, so the gain shows in the counts.

Together the changes take 670 pages to 365, which at 20 µs is 6 ms more than the times above show.

## The start header

`Burst-Start-Latency-Ms` ended when the host wrote the event. A `provided` copy's event is written before its restore has finished.

| Option | Verdict |
| --- | --- |
| A request from the bootstrap just before the handler | Not built. It wakes the host, which can preempt the start that it reports. |
| The bootstrap sends its entry time with the result | Chosen for the header. |
| The host waits until the socket's queue is empty | Chosen for other clients, for reruns and for the metric, which cannot wait for the result. The kernel already wakes the poller for it. |

## What remains

Python and Go are unchanged. Of a Python start's 400 allocated pages, 246 are copies on write, for reference counts, specialized bytecode and free lists.
Its CPU time is 26% page faults, 26% the restore program, 35% the host and 13% the rest. At 20 µs a page, the three functions need about 20 ms of CPU
for a start (calculated), or a fifth of two cores at 20 a second.

| Not built | Why |
| --- | --- |
| Turning fault-around off | It maps 20 to 50 MB in each copy, for about 2 ms, but there is no switch for one mapping, and more faults would replace it. |
| Mapping across V8's freed pages | It saves up to 130 mappings, but each host would install 35 MB of zeros. |
| Slowing the Go runtime's monitor in the host | It is 8% of the host's CPU time, but it also frees processors from blocked system calls. |
| Keeping a cgroup's counter files open | 4% of a start, for two more descriptors for each sandbox. |
