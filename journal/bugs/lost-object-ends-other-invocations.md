# One refused object exhausted the attempts of invocations that never read it

**Found by** an independent tester (a model) of the core.

**How it showed.** S3 answered 403 for one chunk of a file that one request in nine reads. On separate processes, 74 of the other 80 invocations saved `Platform.AttemptsExhausted`, and each of the 80 charged five or six times.

**Cause.** An unfetchable page killed every sandbox of the version on that host, and each reader did that six times.

| Option | Verdict |
| --- | --- |
| Exempt the attempts of the others | Their effects would repeat for as long as readers arrive. |
| Kill by the user ID of the FUSE request | overlayfs reads with the credentials of its mount. |
| Kill by the thread ID of the request | Chosen. Reads are synchronous, and a thread that has waited for another's failed read repeats it, so every error goes to a thread that the server has seen. |

**Fix.** The host kills the sandbox that owns the thread before it replies. If none owns it, as when the host reads a sandbox's memory, it still kills all and opens the version again.
If the chunk is not known to be lost, it also kills the version's sandboxes that have a thread in an uninterruptible wait. Waiters for one page would otherwise take 15 s each in turn, while their own timers ran.

**Tests.** `TestUnfetchablePageEndsOnlyTheSandboxesThatWait` fails without the fix. `TestEveryWaiterForAnUnfetchablePageIsReported` checks the kernel's behavior, and `TestFailedReadEndsOnlyTheCopyOfItsThread` covers threads and child processes.
On separate processes, all 80 invocations now succeed at attempt 1 with one charge.

**Cost.** After a fetch timeout, a sandbox that waits for another page at that moment runs again too. An invocation that does read a lost object still saves `Platform.AttemptsExhausted`.
