# A new process ID for each copy

## Problem

Every copy had the ID of the checkpointed process. OpenSSL and many other libraries detect a `fork` by comparing `getpid`
with a stored value, so a private OpenSSL that had been used at import generated the same key in every copy.

## Options

| Option | Verdict |
| --- | --- |
| Answer `getpid` from the seccomp listener | A round trip on a call that Go makes for every preemption, and `tgkill` would reject the answer. Not built. |
| Give the main thread the new ID, as `fork` does | No extra thread. But glibc stores the thread ID in each held mutex, and Go in `m.procid`. Not built. |
| A new, idle leader, with the old main thread as an ordinary thread | Chosen. |

`kill` and `/proc` accept a thread's ID for its process, so a stored process ID keeps working for them. Go and glibc call
`getpid` for each `tgkill`. The leader cannot exit, because `/proc/self` would become empty.

A spare gets its ID with `clone3` when it is forked. IDs come from a counter with a random start: 100 random draws from 32,768
collide 14% of the time. A process that will be checkpointed gets the ID 1973 from an unpooled spare, because its thread IDs must
be valid under any host's `pid_max`. The main thread is created after the descriptors, since growing a shared descriptor table
waits for an RCU grace period.

## What broke

- **Ruby up to 3.2 never ran a trap.** Its signal handler wakes the interpreter only if `getpid` equals a stored owner. The
  checkpoint finds the two owner fields by their structures, and each copy writes its ID there.
- **Python up to 3.11 loses a thread's running asyncio loop.** The bootstrap sets it again. Snapshots of format 1 have neither
  repair, so those of Ruby and of threaded Python keep their ID.
- **An alarm did not interrupt Python's main thread.** The kernel prefers the leader, and otherwise the thread that it chose
  last. I first judged that too rare to matter; then a test hung on a loaded machine. One signal that arrives while the main
  thread blocks it is enough. The supervisor now forwards such signals, with their `siginfo`.

## Cost

32 shared AMD EPYC cores, Linux 7.3, at a load average of 80 to 135 from other work. That inflates every figure several
times, and each extra wake-up waits for a core. CPU time covers the host and the sandbox, from the fork to the exit.

`BenchmarkNewProcessID`, 500 alternating pairs in each run, medians in ms:

| Run | CPU, old ID | CPU, new ID | Latency, old ID | Latency, new ID |
| --- | --- | --- | --- | --- |
| 1 | 9.19 | 9.58 | 6.87 | 9.07 |
| 2 | 9.72 | 10.30 | 10.44 | 12.60 |
| 3 | 9.16 | 9.55 | 4.76 | 5.67 |
| 4 | 7.04 | 7.33 | 3.60 | 4.01 |

`BenchmarkRestoreLatency` at the commits before and after, in four alternating runs of 300, mean CPU in ms:

| Runtime | Before | After |
| --- | --- | --- |
| Python | 10.65, 9.02, 9.53, 9.57 | 10.61, 10.08, 10.53, 9.78 |
| Go | 12.48, 11.53, 11.69, 12.38 | 12.12, 12.44, 12.08, 12.92 |
| Node.js | 17.17, 18.08, 17.32, 13.21 | 17.53, 16.73, 16.91, 18.26 |

The cost is one thread's creation, tracing and exit, about 5% of a restore's CPU time. It has not been measured on an idle machine.
