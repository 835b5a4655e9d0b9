# Thousands of sandboxes on one machine

## Problem

The first burst with 100 hosts on one machine gave right answers but collapsed: a load average of 4,000, expired leases
and decisions of 10 s. `ps` showed hosts and launchers in uninterruptible sleep in `cgroup_kn_lock_live` and
`shrinker_alloc`, and `/proc/cgroups` counted 26,000 memory cgroups.

## Cgroups

Each sandbox has three superblocks (`/tmp`, `/proc` and the IPC namespace's message queues), and each superblock registers
a shrinker. The kernel keeps counters for every pair of shrinker and memory cgroup, so a cgroup for each sandbox makes
memory and start time quadratic. This explanation comes from the wait channels and from my knowledge of the kernel, not
from a controlled run. The prototype had not seen it, because it reused a few cgroups.

| Option | Verdict |
| --- | --- |
| No cgroups by default | No exact memory limit anywhere, for the sake of an unusual density. |
| Attach a sandbox after it has used some CPU time | Not built. Moving another process takes a machine-wide lock, and a fast allocation could finish first. |
| Cgroups while they are cheap, `RLIMIT_DATA` beyond | Chosen at first, and removed: the limit became weaker under load, and only a counter showed it. |
| A cgroup for every sandbox | Chosen. `--slots` bounds their number. |

With 4,000 cgroups, a copy costs no more CPU time than with 1,000 ([sandbox-supervisor.md](sandbox-supervisor.md#density)). Only a temporary
cluster that stands for many machines goes far beyond that, so above 4,096 slots it passes `--cgroups=false` and prints a notice.

Four host processes each restored 5,000 Python copies and kept them all alive (quiet 32-core AMD EPYC virtual machine,
commit 1bcfd7b, `-bench AndKeep -benchtime 5000x`). Together they made 1,140, 5,240 and 5,600 restores a second in three
runs. The first run was the machine's first use of that memory, which is the likely reason that it was slower.

## Scheduling

Each sandbox called `setsid`. With autogroups, that gave each the CPU weight of a whole node. Sandboxes now only get a
process group, and share their launcher's autogroup, so their total weight does not grow with their number.

The nice value trades start latency for the nodes' responsiveness. Python restores on four cores with bursty competing
load, alternating, 300 each, on the busy development machine:

| Autogroup nice | p50 (ms) | p90 | p99 |
| --- | --- | --- | --- |
| 10 | 6.2 | 12.0 | 29.5 |
| 5 | 6.5 | 12.2 | 24.7 |
| 0 | 6.2 | 10.8 | 19.8 |

I chose 10 first. On two saturated cores the package's tests then took 116 s for 62 s of CPU time, so it is now 5. The threads' own nice
value has since become 0, with the host's at -5 ([start-cost.md](start-cost.md#late-timers)).

## Large files in /tmp

The first version copied all of `/tmp` into each sandbox, so a 100 MB file would have been fetched and held by every
copy. Files of 256 KiB or more are now the lower layer of an overlay. Each sandbox has its own user, and the overlay's
`metacopy` lets it own a file without copying the data. Snapshots without such files skip the extra mounts.
