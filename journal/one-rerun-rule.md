# One rule for provisional failures

**Problem.** A handler's timers run while the platform delays it, so lost time can cause any error. Seven rules guessed when it had: from the error's text, the kernel's times of relayed bytes, the distance to the
deadline, and verdicts on caps. Each left a gap, and [some confirmed undone orders](bugs/rerun-after-a-compensation.md).

## Options

The model in `host/runclock` draws 100,000 handlers with up to three timed steps (local, egress, call). They undo their calls by a call, by egress or not at all, and a fifth have an error of their own.
One to six runs in a row each lose 5 ms to 5 s. The counts are simulated, and the faults far denser than in any cluster. A regression is an invocation that only the released rule answers rightly.

| Rule | Right | Saved errors of a fault | Wrong successes of callers | Of other handlers | Regressions | Runs of an own error |
| --- | --- | --- | --- | --- | --- | --- |
| Released, without a journal | 67,960 | 27,972 | 3,096 | 972 | | 1.38 |
| 50 ms, not counting waits for a CPU | 70,264 | 28,641 | 0 | 1,095 | 2,006 | 1.58 |
| 20 ms of faults or 100 ms of any waits, whatever the run has written | 80,262 | 14,239 | 3,960 | 1,539 | 0 | 1.92 |
| The same, but never after a write that follows the last call | 78,411 | 20,050 | 0 | 1,539 | 267 | 1.83 |
| That, and 1 s of waits for a run with writes and without calls | 75,128 | 23,732 | 0 | 1,140 | 965 | 1.74 |
| **The same thresholds, for the loss after the last write** | 77,703 | 22,297 | 0 | 0 | 0 | 1.76 |

**Writes.** The fourth rule was built first. It saved the timeout of an order's last query after a pause, and the model had no handler that undoes a step without calls. A tester (a model) wrote one: hold, a 503 from the provider, release,
raise. Every cold start made that error provisional, and the rerun confirmed without a seat. The fifth rule still did so on busy cores, where gaps of 20 ms are routine.

The order of events decides both. A write that reacts to lost time comes after it, and an error that follows an undo comes soon after its write. So only the loss after the last write counts. The meters are read at each write.
Reading the threads there first seemed too dear, so any wait for a CPU counted if 250 ms had passed since the write. That was wrong 95 times, and a second reader (a model) rejected it. Counting none caused 896 regressions.

A client that closes its TLS connection at a timeout writes an alert, which the relay does not count. The model has no error reports, and no reset of an HTTP/2 stream. Both are encrypted writes after the loss, like a release, so those errors are saved.

**Two thresholds.** The relay's evidence repaired pauses from 20 ms, so the threshold for pauses can be no higher. A healthy cluster has no pauses and no abandoned stalled calls, but every cold start and busy host has waits of that length for pages and a CPU.
The 100 ms for those is a judgment, below the released 250 ms.

**Waits for a CPU.** Their plain sum would repeat every long computation that fails, five times. The evidence is therefore the worst interval's queue time beyond a tenth of its CPU time. It sums the threads, because the clock's measure
is zero while any thread runs.

**Overload.** A rerun needs a slot, and new arrivals are refused first, so reruns add no concurrency. They multiply only failing invocations, by at most six, and a timeout on a saturated host by at most two.

## Go's collector

[A heap passes its limit](bugs/go-heap-passes-its-soft-limit.md) while the handler's thread runs and the collector's waits. Two clients invoked the program that provokes this for 30 s, on one host with 4 shared cores.

| Binary | Saved `out of memory` |
| --- | --- |
| Released | 24 of 138 |
| 100 ms within the run | 1 of 110 |
| **For an exit, 20 ms within the run or the life of the process** | 0 of 101 |

The one that remained was saved on its first attempt. Its cause was not traced: a reused heap can overflow before the first sample, or after a shorter wait.

## Failures before the handler

A prewarmed Node.js copy whose connection from an after-restore hook had ended saved that error, because only used sandboxes counted as stale. Hooks can also fail in a pause that precedes the run and its meters.
Any first sandbox that fails before its handler is now replaced once (`TestPrewarmedCopyWhoseConnectionHasEndedIsReplaced` failed without that).

## What no host can decide

Take one handler that catches a timeout and raises `PaymentFailed`, and another that raises it for a declined card. After the same pause, both show the same system calls, bytes and times.

- A rule that repeats the first repeats the second. So own errors run again.
- A rule without a bound never saves the second on a host that keeps pausing, and any bound saves the first after enough pauses.
- Every run loses some time, and a timer's margin can be arbitrarily small. A threshold of zero would run every error five times and still save the fifth. Lambda also rations the CPU while timers run, and returns that error.

The default repeats in doubt, because a repeat under the same ID costs only time. `TestErrorThatAShortLossHasCausedIsProvisional` is the expected failure for a loss below the thresholds.

## Provisional failures use no attempt

They used to count among the six. On a saturated host, an order that fails by itself used five that way, and `burst verify` then saw a single host fault save `Platform.AttemptsExhausted`,
also where a retry would have completed the order. The first reaction was to let the checker accept that. It was undone, because one fault must not cost an answer.

| Option | Verdict |
| --- | --- |
| More attempts | An invocation that kills its host would kill more of them, and host faults would still share one budget with lost time. |
| Exempt them, and bound them by the record's count of exempt runs | Suspensions and outages of the origin are in that count, so a caller that waits often would lose its reruns. |
| A count of their own in the record | Right, but a new stored format |
| **Exempt them, and count them in the leader's memory** | The leader subtracts them from the exempt runs that it tells the host, whose bound is therefore unchanged. A new leader allows up to five more. |

A provisional timeout still uses an attempt, because only that limit bounds the reruns of a host that never gets its pages.
