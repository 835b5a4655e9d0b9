# Going through the kernel's per-process state

## Problem

Four losses were found one at a time: data behind a guard page, `membarrier` registration, `EFD_SEMAPHORE` on Linux 6.1, and
the size of glibc's XSAVE buffer. I compared the checkpoint with CRIU's image definitions (`core`, `mm`, `timer`, `fown`,
`sk-opts`, and the list of file kinds) to find the rest.

| Verdict | State |
| --- | --- |
| Cannot exist, because the seccomp filter refuses the call | personality, System V IPC, AIO, io_uring, userfaultfd, protection keys, `mseal`, LDT, keys, BPF, fanotify, namespaces |
| The same in every sandbox | credentials, capabilities, `no_new_privs`, session, terminal, cgroup |
| Now restored | guard pages, `mlock`, `membarrier`, all resource limits, nice, policy, affinity, timer slack, parent-death signal, subreaper, dumpable, THP, KSM, MDWE, TSC mode, machine-check policy, speculation control, AMX permission, `siginfo` queues, zombies, socket options, UDP peers, memfd seals, extended attributes, a directory read to its end, shared locks on package files, paging hints on untouched memory |
| Now fails by name | a seccomp filter in any thread, syscall user dispatch, shadow stacks, address masking, unshared tables, `O_ASYNC` and owners, socket filters, a partly read directory, ACLs, `MAP_GROWSDOWN`, multicast memberships, unread UDP datagrams, an exclusive lock on a package file |
| Dropped | paging hints on stored memory, area names, `coredump_filter`, timer overrun counts. `MADV_HUGEPAGE` on a mapped snapshot would ask for 2 MiB at each fault. |

## Decisions

**One form for simple attributes.** Each is stored as the system call that sets it, and only when it differs from its
default. An ordinary restore gains no call, and a new attribute needs capture code alone. Socket options are compared with
those of a new socket.

**Probe behaviour, not procfs.** Linux 6.1 shows neither `EFD_SEMAPHORE` nor `membarrier` registrations. The process is killed
after its checkpoint, so the checkpoint adds 2 to the eventfd and reads it, and runs each `membarrier` command. One path
serves every kernel. Registration comes before the threads exist, because with threads it waits for an RCU grace period.

**Guard pages.** `EIO` from `/proc/PID/mem` was taken for the end of a mapped file, and the rest of that 1 MiB block stayed a
hole. Now a file's end comes from its size, and every read error fails the deploy. Linux 6.13 has no pagemap bit for a guard,
but reports it as swapped, so the checkpoint asks `PAGEMAP_SCAN` for swapped pages and tries to read each. Reading the pagemap
itself would cost 512 MB for a reservation of 256 GB. A guard gets an anonymous mapping of its own, so that the
`MADV_DONTNEED` of an exiting thread does not replace it.

**XSAVE.** With XSAVEC, glibc adds up the components of the CPU that it sees. Hiding XSAVEC makes it use the size that the mask
reports. That helps neither format 1 nor a builder without CPUID faulting. Refusing those snapshots on AVX-512 hosts could
leave a version with no host, so the host finds `xsave_state_size` in the dynamic linker's data, by its two neighbours, and
raises it. With a size of 896 and without that edit, the first lazy binding ends in a segmentation fault.

**Multicast memberships.** No option lists them, but they are the only thing besides a filter that a UDP socket usually charges to its
option memory, which `SO_MEMINFO` reports.

**`mremap` across a guard page.** The thread copies the ranges between the guards, and installs the guards again.
