# A FUSE server that SIGKILL can always end

## Problem

The host pushes pages into the page cache with `NOTIFY_STORE`. The kernel locks each page
uninterruptibly for that. If a sandbox has faulted on the page, it holds the lock until the host answers
its READ. SIGKILL at that moment ends the thread that would answer, but not the thread that stores. The
survivor keeps the descriptor table alive, so `/dev/fuse` never closes, the READ never fails, and the
node's port keeps accepting connections. Crash detection relies on that port refusing them.

A second wait of the same kind is needed too: `NOTIFY_STORE` fails with `ENOENT` until some process has
looked the file up, so something has to `lstat` the mount.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Store only before the first restore | Rules out readahead, large working sets that overlap with the start, and learned sets. The lookups still need another process. |
| A watchdog process that aborts the connection | One more process per host, and a kill of the process group or cgroup takes it too. |
| No stores; a helper pulls pages with `fadvise` | A FUSE round trip for each run of pages instead of one system call. |
| The kernel's FUSE request timeout | Recent kernels only, and it would abort the mount of a host that was merely paused. |
| Threads with a private descriptor table | Chosen. |

Two locked threads call `unshare(CLONE_FILES)`, keep only the Go poller's descriptors and standard error,
and open a clone of the FUSE device. They make every store, invalidation and lookup. After SIGKILL no
stuck thread refers to the shared table, so the sockets and the server's device close at once, which fails
the READs that the server had taken. Asynchronous reads are off, so every other locked page belongs to a
sandbox that waits killably and dies with the host.

## What the test showed

`TestKillDuringBlockedNotificationEndsProcess` waits until a thread is in state D inside `writev`, then
sends SIGKILL. Its first version failed, with that thread still in `folio_wait_bit_common` after 30 s.
The test's reader did not die with the server. It had received the error, retried the read and locked the
page again, on a connection that the clone kept open. Killing the reader released the thread at once. So
the design needs sandboxes to die with the host, which they must anyway; the reader now has a
parent-death signal, as they do, and the test takes 0.2 s.

A wrong lead on the way: `cksum` exited with status 0 and a length of 0 on a file whose reads returned
`EIO`, which looked like the kernel hiding the error. `dd` reported it correctly. The tests use `cat`.

## Remaining limit

A thread that is already exiting waits unkillably. If it faults on a page that a store is about to lock,
at the moment of the SIGKILL, the host stays as a zombie with one thread. Its sockets are closed even then.
This has not been observed.
