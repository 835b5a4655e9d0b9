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
| **Count gaps of up to 20 ms between requests** | Chosen. Back-to-back faults are covered whatever each costs, and a lone fault adds nothing. |

The estimate errs upwards. The two errors are not alike: too much credit lets a slow handler finish, too little saves
a wrong result for 24 hours. The credit is finite, because a page faults once while memory lasts.

## A request without a reply

`listxattr` with a 64 KiB buffer left its caller unkillable. go-fuse's `HandleRequest` returns an error and writes no
reply when the reply could exceed the buffer, and the error was ignored. A larger buffer would have fixed that one
call. Replying `ENOSYS` to whatever the library leaves unanswered fixes the kind; a property test over all opcodes
and sizes failed after 6 cases before the change.
