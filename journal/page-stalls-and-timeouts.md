# Page stalls and the handler's timeout

## Problem

A handler that scans 128 MiB in about 50 ms when warm got a saved `Sandbox.Timeout` with `--timeout 1s` on a cold
host (`TestPagingDoesNotCountAgainstTheTimeout`). The stall clock counted only the time inside the FUSE handler. With
chunks on the local disk that is the smaller part of a fault: the rest is two wake-ups, the request queue and the copy,
which the server cannot see. Requests for names and attributes, which a late `import` makes by the hundred, were not
counted at all. Readahead made it worse: while a trace ran it needed 8 faults in a chunk that has 4 pages.

## Options

| Option | Verdict |
| --- | --- |
| Attribute faults to a sandbox by the PID in the request | A copy that waits on a page that another copy's request has locked sends no request, so this underestimates. |
| Delay accounting, or I/O pressure of the cgroup | Needs a machine-wide sysctl, or cgroup v2; neither covers `--cgroups=false`. |
| Sample the connection's `waiting` count | Exact, but host-wide, and needs fusectl and a timer during every run. |
| A fixed allowance for each request | Credits a lone fault with time that was not lost, and too little when run queues are long. |
| Count gaps of up to 20 ms between requests | Chosen at first. Back-to-back faults are covered whatever each costs, and a lone fault adds nothing. |

The estimate errs upwards. The two errors are not alike: too much credit lets a slow handler finish, too little saves
a wrong result for 24 hours. The credit is finite, because a page faults once while memory lasts.

## The credit was not finite

That last sentence was wrong. Every new absent name is a request, and so is each read of a page that the handler has
discarded with `posix_fadvise`, or each `statx` with `AT_STATX_FORCE_SYNC`. One of them every 10 ms stopped the clock of
every copy of the version: with `--timeout 1s` such a handler ran for 61 s, and a neighbour slept 8 s and succeeded. Even a
new page every 15 ms did it, since the gaps were the handler's own sleep.

| Option | Verdict |
| --- | --- |
| Leave out lookups of absent names | Fixes one of four ways, and neighbours still share the clock. |
| Only the time in which the server holds the sandbox's own requests | Exact and cannot be gamed, but it is the clock that failed above, and it misses waits on another copy's page lock. |
| Subtract the sandbox's CPU time from the version's clock | A sleeping handler uses none. |
| Sample `wchan` | Depends on the kernel's symbol names and inlining. |
| **Own first loads exactly, and sample the threads for the rest** | Chosen. |

A request carries its sender's user ID, and each sandbox has its own. A request counts only if it names something that
exists, and that this invocation has not asked for before. While the volume serves such loads for anyone, the timeout's
timer reads each thread's state and `schedstat`, 100 times in a timeout. A thread in state D counts for the interval, and
so does time in a run queue, less the sandbox's own run time. A 400 ms handler with a timeout of 30 s is sampled once.

- FUSE waits interruptibly, which looks like `sleep`. Answering an interrupt with `ENOSYS` turns that off for the connection,
  and the kernel accepts that answer unasked for any request in progress, so the server sends it with `INIT`.
- The parent of a `vfork` is in state D for as long as its child likes, so its system call is checked.
- An interval in which the sandbox made any other request gets only the exact part.
- With one processor the sampler runs only while the server does not. Adding "own time" and "sampled time" would count some
  of it twice, so a sample that finds an own request in service keeps the previous verdict.

What is left: a handler with one thread that pages gains that thread's waits, although another thread may be its critical path.
That is at most what a cold host would cost it.

## Partial pages

`FUSE_NOTIFY_STORE` marks a file's partial last page up to date without zeroing its rest, on kernels without the fix for
CVE-2024-44947. Padding the store would extend the file. The storing thread now reads that page instead, with `O_NOATIME` as
a mark that it is no fault. That is one more request for each file whose last page is installed.

## A request without a reply

`listxattr` with a 64 KiB buffer left its caller unkillable. go-fuse's `HandleRequest` returns an error and writes no
reply when the reply could exceed the buffer, and the error was ignored. A larger buffer would have fixed that one
call. Replying `ENOSYS` to whatever the library leaves unanswered fixes the kind; a property test over all opcodes
and sizes failed after 6 cases before the change.
