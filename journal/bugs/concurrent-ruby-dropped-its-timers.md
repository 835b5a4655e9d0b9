# concurrent-ruby dropped its timers in a copy

**Found by** an independent tester (a model) of the clients. On Ruby 3.1, a `TimerTask` of initialization never ran in four of four copies, once another task was scheduled.

**Cause.** The library takes a [new process ID](../process-id.md) for a fork, and clears its queues. Ruby 3.3 goes on reporting the old ID.

**Fix.** Before Ruby 3.3, a thread with the name of one of its workers is a barrier.

| Rejected, on paper | Why |
| --- | --- |
| Keep the process ID for Ruby | OpenSSL renews its generator only because the ID changes. |
| Patch `Process.pid` to return the old ID | The children of a real `fork` would report it too. |
| Any second thread is a barrier | `Timeout`, which `Net::HTTP` uses, leaves one in most programs. |
| A read of the ID is a barrier | The interpreter reads it too, and a stripped one does not show who has asked. |

**Test.** `TestRubySandboxesDrawAsFreshProcessesDo/guarded_worker`.

A second tester (a model) found that a finished `Future` was a barrier, and that a pool named `preloader` was none. The default pool of futures has no queue and is now exempt, and a shortened name counts while it has any of `-worker`.

**Cost.** Any other pool is a barrier even if it is idle.

**Open.** A guard of another library still sees a fork, as does a pool whose name has 14 bytes or more. `TestRubyGuardWithAnUnknownThreadKeepsItsTasks` is the expected failure.

A third tester found that the shortened names also match `configuration-watcher`, which failed a deploy of 130 MB. That stays, because the kernel's 15 bytes cannot tell the two apart, and a refusal is better than dropped tasks.
`TestRubyThreadWhoseShortenedNameResemblesAWorkerIsNoBarrier` is its expected failure.
