# A version's first invocation on a host

## Problem

With every chunk on disk and nothing in the page cache, p99 start was 130 ms and p99 overhead 300 ms. A host in that burst starts 200 sandboxes of three
versions, so its first starts are 1.5% of all, and the p99 is the time of a first start.

Figures are from two-core AMD EPYC virtual machines with Linux 7.3, from `BenchmarkFirstInvocation` in `internal/host/versions`.

| At first, medians of 5 | To the first restore | To the handler | To the result | Host CPU | Working set | Faults | Allocated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `inventory` (Python) | 17 ms | 23 ms | 67 ms | 56 ms | 3.7 MB | 171 | 7.4 MB |
| `loyalty` (Node.js) | 27 ms | 37 ms | 87 ms | 81 ms | 9 MB | 207 | 11.1 MB |

One version alone meets the goals. Three at once need about 175 ms of the host's CPU on two cores, beside the sandboxes and the fills.

## The profile

For `loyalty`: context switches 20%, decompression 17%, disk reads 14%, stores into the page cache 10%, SHA-256 8%, and the runtime's monitor 8%. The work that
cannot go is about half: 12 MB to decompress, hash and copy, and 190 disk reads in series.

## Changes

| Change | Effect |
| --- | --- |
| A chunk on disk is read into a pooled buffer, and bypasses the subscription. The tree had waited behind 2 MB of packs. | The manifest takes 2.4 ms instead of 6.3, and an opening allocates 5.4 MB instead of 11.1. |
| Only the packs of `process.json` stay in memory until the first start. | Up to 4 MB less of buffers, by arithmetic. |
| The mounts are built while the working set is installed. | The first restore call takes 0.2 ms instead of 2. |

Those three did not bring the handler's entry forward: for `loyalty` it took 48 ms instead of 44, on seven machines. Nor did any of these, interleaved with
20 openings each on the same machines, which all gave 47 to 52 ms: 2 or 4 workers, starting only after all packs, and asking the disk for all packs at once.

That no setting mattered was the clue. A start waits for 64 of Node.js's 135 packs, but the workers that installed the rest took both cores, at a higher priority than
the sandbox. One worker now installs the later packs that are on disk. Alone, that took the entry from 51 to 38 ms, for about 25 more faults on pages that were
still pending. Starting after 48, 80 or 96 packs gave 38, 41 and 43 ms.

| `loyalty`, two pinned cores of a shared 32-core machine, three alternating runs of 31 | To the handler, ms | To the result | Host CPU |
| --- | --- | --- | --- |
| Before | 55, 58, 52 | 118, 127, 120 | 111, 117, 117 |
| With all four changes | 39, 39, 38 | 106, 108, 105 | 107, 114, 113 |

Python's and Go's working sets have under 64 packs, and their times did not change measurably. Before the last change, a `silent` burst on three hosts had a p99 start of
287 ms and a p99 overhead of 388 ms, in one run of 600 starts. Nearly all of that was on one host, whose openings took three to eight times as long as the fastest host's. I did not find why.

## What failed

- **`RWF_DONTCACHE` for chunk reads.** I expected fresh pages to dominate, at 5 ms for each MB. It read 10.5 MB instead of 7.0, since records share pages,
  and the result came 17% later (seven machines). Compacting memory and pausing 5 s before each opening added only about 10%, so this benchmark does not reproduce that price.
- **Reading the working set's neighbours ahead from the disk** brought the result 3% earlier and the entry 9% later.
- **Installing the neighbours of the working set**, rejected by arithmetic: about 700 chunks at 0.1 ms to save 110 faults at 0.4 ms.

## The start header

For Go, `Burst-Start-Latency-Ms` ended when the client read the event. With 3 ms added to each fault, the handler of `cards` began 29 to 40 ms later, in 8 of 8 first
invocations. The cause is 7 or 8 faults in the executable between the two, which the deploy's dry run does not reach. By their offsets, I take them for code that decodes the
event's own fields, and the handler's first page.

| Option | Verdict |
| --- | --- |
| Pad the header to the client's buffer size, so that its last read is of the body | No change: 29 to 34 ms. |
| Add the JSON decoder to the working set | Not built. It would remove about half of the faults, and leave the header wrong. |
| A breakpoint at the handler | Not built. Each start would wait for the host's tracer, when the host is short of CPU. |
| Redirect the client's last two direct calls through 28 bytes that store the time | Chosen. One system call in the copy, and the host reads the value after the result. |

The probes overwrite `runtime.rt0_go`, which never runs again. A page of their own would have needed a page table, and a free address within 2 GiB. They write to
the stub's resident page, which every copy has already written to. The same analysis gives the functions at which a deploy's isolated copies must exit, so those are now
patches in the restore program, where there had been a second volume with patched chunks.

The error remains for other `provided` runtimes, whose handler the host cannot find, and for the handler's own first page. A client before about 1.34 has another structure, and gets neither a probe nor a dry run.
