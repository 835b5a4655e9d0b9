# Extracting data files, and installing ahead

## Problem

Searches 4 s after a deploy had a p99 overhead of 2 to 4 s, against a goal of 150 ms. The hosts had stored the version, but each page still needed a fault through FUSE. Even with every page cached, a Python
search took about 80 ms of CPU, and 20 a second nearly fill two cores. A checkout's first run on a host, with Express or FastAPI, made 1,400 to 1,800 faults in series, up to 40% of them in code.

## Roofline

A C program wrote 320 MB, mapped it privately, touched random bytes and unmapped it. Cells are CPU ms in two runs, on a busy Xeon virtual machine with Linux 7.3. The mapping is not aligned to 2 MiB, as a snapshot's are not.

| Backing | Writing it | 200 reads | 8,000 reads | 8,000 reads and writes |
| --- | --- | --- | --- | --- |
| Pages of 4 KiB, as FUSE has (ext4, written by 4 KiB) | 261, 308 | 2.2, 2.4 | 45, 53 | 86, 90 |
| tmpfs | 224, 189 | 2.2, 2.4 | 49, 47 | 97, 87 |
| ext4, written by 64 KiB | 159, 141 | 1.3, 1.6 | 19, 19 | 69, 67 |
| ext4, written by 2 MiB | 913, 610 | 0.7, 0.8 | 9, 13 | 50, 57 |
| **tmpfs with huge pages** | 816, 845; then 81, 70 | 0.8, 0.8 | 10, 11 | 51, 50 |
| That, with an aligned mapping | | 0.2, 0.2 | 0.8, 0.7 | 42, 46 |

So the size of the page matters and the file system does not. A fault maps 16 neighbours, and with small pages each has its own counters to update, twice. Huge pages take 0.25 ms for each MB when the
memory has just been used, and 2.5 ms when the hypervisor must provide it. What remains in the last column is copy on write, which reference counts cause.

## Options

| Option | Verdict |
| --- | --- |
| FUSE passthrough | Not built. Every open would become a request, where today none is, and one inode cannot be cached and passed through at once. It would map the same plain file as the next two. |
| Plain files on the disk | Not built. They are reclaimable, but each version writes 3 to 5 times its stored size to a disk that stores may share, pages that come back from it are not verified, and only recent kernels give ext4 large pages. |
| **A tmpfs with huge pages** | Chosen. Every byte comes from a verified chunk and never leaves memory. The price is that the kernel cannot reclaim it. |
| Aligning the mappings in the snapshot | Not built. It would save a reading search another 9 ms, for holes of up to 2 MiB before each large mapping. |

## Design

A large version's sandboxes open their data files through a directory of symbolic links into the FUSE volume. The installer writes a file, and a rename replaces its link. So the restore program is unchanged, a
partial file is never visible, and a running sandbox keeps what it has mapped. Holes are written too, since a read would otherwise charge a huge page to a sandbox. Files are removed only after the last sandbox, because
the emulation of `madvise` recognizes them by name, and an unlinked one has another.

A version without a sandbox is extracted directly. One with sandboxes goes to the page cache first, where each page helps them at once, and is [copied from there](cold-searches.md#decompressing-once).

Each host installs ahead its stored versions that have at least 24 MiB of data files, in the order of its plan. A bare Python or Go process is below that, and the checkout's three interpreted functions have 38 to 44 MiB. Their mapped code goes to the page cache too.
My first limit was a share of the host's spare memory alone. But a hundred hosts on one machine would each see the same spare memory and together take all of it, so extraction also stops, within 4 MB, when half of the machine's is in use.

## Measurements

`burst bench PROFILE --hosts 6 --starts 600 --duration 5s --host-cores 2 --control-cores 4 --crash-at 0`, which gives each host the full burst's rate, on an otherwise idle AMD EPYC virtual machine. The two variants ran at once on 16 cores each, from one
binary, with a new seed for each pair. A cell is p99 start / p99 overhead in ms. Every answer was right.

| | Without | With | Goal |
| --- | --- | --- | --- |
| `fresh --search` | 141 / 2,847; 72 / 2,175; 242 / 1,926 | **16 / 87; 17 / 81; 14 / 85** | 50 / 150 |
| Its faults for each start | 141; 105; 73 | 0 | |
| Median time in `catalog`'s handler, ms | 95; 130; 104 | 39; 38; 42 | |
| `fresh`, lookups, one run | 25 / 57 | 15 / 24 | 50 / 150 |
| `burst --search --running 12 --lead-in 8s`, one run | 48 / 327 | 49 / 344 | 50 / 100, missed |
| `cold`, lookups, one run | 49 / 245 | 46 / 139 | 150 / 700 |
| `cold --search` | 865 / 5,132 | 399 / 5,699; 380 / 2,966 | 150 / 1,500, missed |

An earlier set was worse. It began on memory that the machine had never touched, and still had the [deferred restores](awaited-versions.md#the-starts-that-got-slower): `fresh --search` gave 1,124 / 7,576 without and 843 / 3,288 with, as the first run
on that machine, and `burst --search` 45 / 427 without and 807 / 2,842 with. **So the goal is not shown for a host whose memory is all new.** There each of a Python search's 45 MB of copied pages must come from the hypervisor.

`burst` deploys with `--no-preseed`, so nothing is installed ahead. Its tail has 3 remote faults for each start, which suggests starts that spill to hosts outside the replica set.

**Costs.** Each host spends about 1 s of idle CPU time on each deploy of 300 MB, and keeps that memory. A replaced or deleted version keeps it for two more minutes, unless another needs it. These are single, shortened runs
on the same six hosts. `onsale` was not run.

| | Without | With | Hosts' CPU for each start, ms: without; with |
| --- | --- | --- | --- |
| `fresh --search`, with a host crash | 123 / 2,020 | 28 / 97 | 34; 30 |
| `steady`, six functions for 20 s | 29 / 43 | 24 / 36 | 32; 32 |
| `mixed --versions 45`, 600 starts | 32 / 72 | 22 / 46 | 18; 13 |
| `redeploy --deploys 4 --duration 30s` | 18 / 156 | 19 / 140, and one first try of 600 failed | 77; 84 |

The last column leaves out the installers, which are other processes.
