# /tmp apart from the memory limit

## Problem

Lambda's 512 MB of `/tmp` are a disk. Ours is a tmpfs, whose pages the kernel charges to the writer's cgroup. A 128 MB function
failed with `out of memory` while `/tmp` reported 406 MB free.

## Options

| Option | Verdict |
| --- | --- |
| A directory or loop device on the host's disk | It needs quotas, work in every restore, and cleanup after SIGKILL. A stalled disk would stall handlers. |
| Always allow 512 MiB more, and sample the rest | No function would have an exact limit. |
| Rerun with a larger limit after an OOM kill | It repeats side effects without any fault. |
| Raise the limit on an inotify event | A paused host loses the race with the writer. |
| Raise it in a seccomp notification for `O_CREAT` (chosen) | The kernel waits for the host, and a function that creates no file keeps the exact limit. |

After that the host reads `memory.stat` at the earliest time at which the sandbox could reach its limit, at 4 GB/s, and at most
every 5 ms. It uses one read: subtracting `/tmp` from a separately read total would see a growing file as memory. `statfs` of `/tmp`
would walk through the FUSE root, which the host must not do, so shared memory counts as `/tmp`.

## Costs

- A sandbox that has created a file can exceed `--memory` for some milliseconds, never by more than 512 MiB.
- Every `open` with `O_CREAT` waits for the host. A signal must not interrupt that wait, but must interrupt the open of a FIFO. The tracer
  tells them apart by a lookup with `RESOLVE_CACHED`, which cannot wait for the FUSE root.
- The host's samples already included tmpfs pages. Until a function is measured, each run is now admitted with 512 MiB more.

## Each creation cost a millisecond

An independent tester (a model) created 60,000 files, which took 1 s before this change and saved `Sandbox.Timeout` after 30 s with it. Each notification woke the listener's thread
and a goroutine on other CPUs, and the answer woke the caller on a third. A filter cannot be relaxed after the first file, so the round trip had to become cheap:
later creations are answered in the listener's own loop, and `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` (Linux 6.6) keeps both wake-ups on the caller's CPU. The two were measured together.

| Python, on 4 cores of a busy Xeon virtual machine | ms for 5,000 files |
| --- | --- |
| A plain process | 65 to 104 |
| `315b97f`, without notifications | 93 to 119 |
| Before | 822 to 3,513 |
| After | 144 to 176 |
