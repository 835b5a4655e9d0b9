# Elapsed time in a copy

## Problem

Monotonic clocks continued from the checkpoint, so that no timer would fire early. Go compares two `time.Now` values by
their monotonic readings. A token set to expire in 5 s was therefore valid in every new copy for ever. pgxpool pings a
connection only after a second of idleness, saw none, and failed its first query on the closed one in 40 of 40 restores.

## Options

| Option | Verdict |
| --- | --- |
| Advance only `CLOCK_BOOTTIME`, as a suspend does | Go, libuv, Python and Java all measure with `CLOCK_MONOTONIC`. |
| Arm kernel timers with absolute deadlines | No edit for each copy, but `setitimer` and sleeps have no absolute form, and a periodic timerfd would report every missed period. Not built. |
| Add the wall time since the checkpoint to both clocks, and subtract it from every relative duration | Chosen. |

The restore program is built once for each version. It now lists its durations, and each start edits them beside the clock
offsets. An overdue duration becomes one unit, because 0 disarms a timer. The elapsed time is clamped at 0, so a host with a
slow wall clock cannot turn a clock back.

## Sleeps

Absolute waits need nothing. A relative `nanosleep`, `poll`, `select`, `epoll_wait`, `futex` or `sigtimedwait` started again,
so a thread that refreshes a credential every 50 minutes would have slept through its expiry.

- Returning `EINTR` works for runtimes that keep a deadline, but C's `sleep` would end early.
- Writing to the caller's `timespec` fails when it is constant or used again.
- Chosen: the argument's register points to a `timespec` in the restore program. The ABI says that the kernel preserves that
  register, but the C libraries' wrappers and Go's stubs are functions, in which it is dead after the call.

## Older snapshots

Format 1 has no wall time. The version's creation time in the catalog would need new plumbing to the sandbox. The manifest
already keeps the modification time of `process.json`, which the checkpoint wrote last. It is late by the checkpoint's
duration, which errs towards less elapsed time.

## Result

pgxpool against PostgreSQL 15: 40 of 40 first queries succeed, each on a new connection. A copy that starts within a second
of the checkpoint still has a connection that the pool does not check.
