# Replay without causing timeouts

[Repeating the wait](repeating-the-wait.md) has since replaced rules 2 to 4, and closed both open cases at the end of this entry.

**Problem.** An independent tester (a model) gave handlers their own timers, SDK retries and a database whose latency differs between runs. Reruns then [released paid seats](bugs/probe-releases-a-paid-seat.md),
[diverged after an optional call](bugs/rerun-diverges-after-a-timed-out-call.md) or [a slow query](bugs/rerun-diverges-on-query-latency.md), and [never ended](bugs/rerun-suspended-in-its-probe.md).
[The journal](call-journal.md) matched writes by their age and withheld answers for recorded times. Its model had no handler with both a timer and concurrent work.

**The ambiguity.** A write beside an open call is concurrent work, or a release after `Promise.race`. The host sees opaque bytes. If the rerun gets the answer at once, it confirms a released seat.
If it waits to see whether a timer expires, it can expire one that never had. Time cannot be removed from this, because timers are what is being detected. The aim was that time decides only between a right result and an error.

## Design

1. **Closures are entries.** A write after a closure is matched by its position, and only the first one is recorded. A closure that the rerun's SDK follows with a retry was not final, so its writes are tentative.
2. **A write has a fingerprint:** its destination, its length, and its count among such writes. Once the rerun has made it, the probe ends at the recorded age, which no timer of the recorded run was below.
3. **A recorded call beside an open call is probed like a write.** After a silent probe, writes are no longer held. They still are after a call that was given up on.
4. **A reaction to a probe has no effect.** An unrecorded closure, or a late write that nothing explains, holds all outputs. If the probe has by then ruled out a timer, or a held write repeats the recorded one and both followed a reply, the host restarts the handler in a new sandbox without that probe. Otherwise the run diverges.
5. **A withheld answer stops the clock,** is never a blocked call, and makes no error provisional.

The restart is in the host's memory, uses no attempt, and needs no entry. Until `burst finalize`, hosts write neither closures nor fingerprints, and such calls keep the old matching, with rules 4 and 5 as far as they apply.

## Options

`go test ./internal/host/calls/journal -v -seeds 2000`, simulated: 51 handlers, 31 of them new, and 102,000 invocations. 4,154 divergences are those of the earlier handlers, most of which are nondeterministic on purpose.

| Rule | Diverged | Wrong |
| --- | --- | --- |
| The previous rules | 7,969 | 2,030 |
| **Chosen** | **4,969** | **0** |
| Without rule 2 | 5,404 | 364 |
| Without rule 4 | 4,982 | 1,251 |
| No probe for writes | 4,563 | 2,341 |
| An answer waits for the calls before it without a bound, and rule 4 covers only writes | 4,985 | 238 |

The 22 new handlers whose payment is always in time confirm every order. The two undos that no host can see are unchanged, at 487 and 82 of 2,000.

Not built:

- **Match every write by its position.** A cold rerun has more writes than a warm first run, for its connections and handshakes. The count is reached before the timer, and the release is skipped.
- **End the probe as soon as the fingerprint is seen.** A cold handshake has the same one as that of a release over a second connection. Waiting for the recorded age costs little and catches this.
- **Deliver every answer at its recorded age.** It does not reproduce a timer over several steps whose database is now faster, and a rerun would take as long as the first run's queues.

## Wrong guesses

- The first version called every late write with another fingerprint a reaction. Handlers without any timer then diverged in 48 to 70 of 2,000, because a cold sandbox starts its branch late. While a timer is not ruled out, such a write now
  counts only if it interrupts a request: the run's last write has had no reply for 250 ms, so another thread has made it.
- The first restart skipped all probes of the call. With a metrics write beside a timer that did expire, the restarted run skipped the release call too, and sent the mail: 745 wrong of 2,000. It now skips only the kind that was pending.
- A recorded call was allowed to end a probe after an unrecorded closure. It can be the release that another timer had caused, so it now waits.
- A write with the recorded fingerprint always passed. The first writes of two TLS connections to one server are alike, so a release passed for a slow query in 67 of 2,000.
  It no longer does if it interrupts a request and the recorded write had followed a reply. That handler was added after the table was made.
- Connection attempts were held too. On a real cluster a client with one connection for each query then never sent the write that allows a restart, and the order diverged.
- The cold branch, the metrics write and the equal fingerprint were found by reading, after the model had passed. Each has a handler in the model now.

## After a second test

Another independent tester (a model) raced a payment against a timer in Node, on a real cluster. The design above had three errors of its own, and had kept an older one. Wrong results in 2,000 simulated invocations:

| Handler | Before | Now | Change |
| --- | --- | --- | --- |
| The release's latency differs | 67 | 0 | [A restart skips only the outputs that were still missing](bugs/restart-skips-an-expired-timer.md) |
| A release by a call, then a cold sandbox's query | 727 | 0 | The same |
| A step under the timer is slower in the rerun | 554 | 0 | The same |
| A cold query has the release's fingerprint | 262 | 0 | [A write before the call stands only for a reply](bugs/cold-write-ends-a-probe.md) |
| Steady queries beside the call | 780 | 0 | [Writes that follow no input have their own threshold](bugs/queries-hide-a-release.md) |
| A query of uneven latency beside the call | 910 | 0 | All three |
| A cold client loads for 0.75 s before the release, by egress or by a call | 1,042 each, with the changes above | 0 | [A late write shortens the probe before it ends it](bugs/slow-reaction-rules-out-a-timer.md) |

The counts of the 51 earlier handlers are unchanged.

- With the first three changes alone, the handler with the uneven query had 2 wrong results in 500. Its release matched the entry of the query, and the restart at the handler's end then skipped the release's probe.
  A write that follows no input, and that the run has made beside the call, now counts as repeated when the handler ends. [So does any write that it has made, if no answer was withheld](bugs/rerun-diverges-beside-a-running-call.md).
- That left 84 divergences in 2,000, because the release's length varies. Preferring the entry with the same fingerprint changed nothing, and was dropped.
  A write now matches no entry that differs in both its fingerprint and in following an input, and none remain.

## Costs and limits

- **Open: a timer just after a concurrent reply.** The release looks like the branch's next query, and is not recorded: 789 of 2,000 are wrong. `TestTimerJustAfterAConcurrentReplyIsReplayed` is an expected failure.
  Recording every write beside an open call would cost a commit for each, and the rerun could not tell which of them a timer had caused. That was not built.
- A call has up to twice as many write entries, at most 18 in 15 minutes. The additional commits were not timed.
- **Two timers.** One over several steps has expired in the first run, and a shorter SDK timeout ends the probe for it. The rerun used to repeat the failure, and now saves `Platform.ReplayDiverged`, in 406 of 2,000.
  The same run could be one whose timer had never expired, so this is the price of rule 4.
- **A new call with a timer** waits for a slow branch to repeat its recorded call. If another thread writes meanwhile, the run diverges: 3 of 2,000, where 99 were wrong.
- **Open: a timer that leaves its call open, after long earlier steps, beside a write that only the first run made.** The release interrupts nothing and comes within the recorded run's age, exactly like the first write of a cold branch.
  395 of 2,000 are wrong, as before. Holding such writes makes handlers without a timer diverge, and restarting skips a release whose length has changed. `TestProbeForAWriteOfAWarmSandboxCausesNoRelease` is an expected failure.
- A release beyond 0.5 s after the recorded run's age passes only if its first write has the recorded fingerprint. The previous rules allowed 1 s for any write.
- Each output polls the sockets of the calls that have been open for 100 ms, so that it cannot overtake a closure.
