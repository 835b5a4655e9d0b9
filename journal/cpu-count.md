# The number of CPUs that a function sees

## Problem

Runtimes and libraries start a worker for each CPU. A function saw those of the host that built it, so its threads, its memory and its connection pools depended on that machine,
and a 128 MB function on a large host was sized for dozens of cores.

## Decision

A function sees what Lambda gives its `--memory`: 2 to 6 CPUs. Lambda documents only that 1,769 MB are one vCPU and that 6 is the maximum, so the steps come from third-party measurements.
Its threads still run on all of the host's CPUs, because binding every sandbox to the few that it sees would put all of them on the host's first ones.

| Programs count with | The sandbox has |
| --- | --- |
| `sched_getaffinity` | The host answers it, as a seccomp notification. |
| `/sys/devices/system/cpu/online` | A file in the root |
| `/proc/cpuinfo`, `/proc/stat` | Files of the root, mounted over those of `/proc` |

- `sched_setaffinity` with a set of the virtual CPUs means all of the host's. Any other set goes to the kernel, so the tests that need one CPU bind to the highest.
- `getcpu` returns the host's numbers, and programs index arrays by them. The *possible* CPUs therefore stay the host's.
- Snapshots from before this change have seen the host's CPUs, and keep doing so.

## Cost

Each start makes two more bind mounts, which was not measured alone.
