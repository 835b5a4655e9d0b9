# Repeating the wait

**Problem.** [The previous probe](replay-without-causing-timeouts.md) tried to classify each write beside an open call, as concurrent work or as the reaction to a timer, by how late it came and by what had preceded it. Every reading found
a handler that it misjudged, and two stayed open. Its model had only chosen handlers. One that draws them from parts (timer, earlier step, two branches, release, mail, cold client) gave 1,232 wrong results in 40,000 invocations.

**What order and bytes can decide.** Nothing, for a timer that leaves its call open. Take one handler that queries 1 s into its payment, and one that releases the seat then, over TLS and with the same length. Their runs show the host the same events.
An answer at once is wrong for the second. An answer that waits for the write to come again is wrong for the first, if the query stays away and a timer of 2 s exists. Holding every write stops both before their first reply.
So time cannot be removed. But the host need not know which handler it has: if the call waits as long as it did, each handler decides as it did.

## Design

1. **An entry covers every write beside an open call,** within 50 ms or a sixteenth of the call's age.
2. **The rerun's answer waits until the last of them,** and no longer than a recorded answer took. Everything passes meanwhile, and no write has to be repeated. Cold handshakes, slow reactions and other lengths no longer matter.
   The first write after such an answer commits it, with its age.
3. **A timer over several steps needs equal steps.** An entry has the run's time before the call in sums: in calls, local, and after writes by fingerprint. A rerun that is ahead and lacks a recorded output restarts once, with answers paced to their recorded ages.
4. **Where the runs still differ, only recorded outputs leave.** That is an extension of the wait by the lead, or its last part for a run whose queries were slower. After silence, a run restarts without the extension if an earlier one has acted on the answer. Any other output makes it diverge.

A timer on the call itself needs only rules 1 and 2, which compare no bytes and classify no write. Rules 3 and 4 still have thresholds and fingerprints, so a timer over several steps can be misjudged if the steps differ
and another write has the release's destination and length. The lateness of writes, short probes and the separate threshold for spontaneous writes are gone.

## Options

Simulated, with `go test ./internal/host/calls/journal -v -seeds 2000`. "Unseen" are wrong results whose answer arrived between the timer and the release's first output, which no rule here addresses. The previous probe often ended just there.

| Rule | 40,000 drawn: wrong | Unseen | Diverged | Of those, among 10,024 without a timer |
| --- | --- | --- | --- | --- |
| The previous probe | 1,101 | 131 | 450 | 0 |
| Rules 1 to 4, for faster runs only | 1 | 7 | 330 | 3 |
| Also for slower ones | 0 | 7 | 404 | 14 |
| With a cold SDK's time as a lead | 0 | 9 | 624 | 12 |
| That, and the answer comes at the lead, without a second of silence and a restart | 0 | 6 | 254 | 9 |
| **Chosen: that second only after a recorded answer and a lead of over 0.25 s** | **0** | **6** | **323** | **20** |

The row before the last looks better, but passes a release that comes late after a timer in the extension, although the first run has sent the ticket. The drawn latencies do not produce that.

| Rule, for faster runs only | 104,000 of the chosen handlers: wrong | Diverged |
| --- | --- | --- |
| All four | 0 | 4,976 |
| No extension | 2,092 | 4,172 |
| No pacing | 0 | 5,313 |
| No fingerprints | 0 | 5,062 |
| No wait for writes | 2,341 | 4,574 |

Most of those divergences belong to handlers that are nondeterministic on purpose. The two open cases had 395 and 789 wrong results in 2,000, and have none.

Not built:

- **Run the handler twice, with and without the answer, and pass the writes that both make.** It needs two restarts for each write of a handshake.
- **Pace every rerun.** A fan-out would take as long as its first run's queues. Most reruns make their recorded outputs, and need no pacing.
- **Delay the replies of faster queries.** A write of another length has no partner, so rule 4 would still be needed. It would only make divergence rarer.
- **Repeat every slow answer's age,** for the unseen cases. It costs ordinary orders a commit, and trades a timer just before the answer for one just after it.

## Wrong guesses

- Reruns recorded their own writes during the wait, so each waited 0.1 s longer than the last, and the third met an SDK's timeout. After a recorded answer, only a new fingerprint adds an entry.
- The recorded answer's age also bounded the wait for a missing call. But a rerun gets its answer right after that call, so the next had no margin for the timer.
- A silent end of the extension restarted the run although a timer had expired during it, because a write of random length was still missing. After any recorded output in an extension, the run goes on instead.
- That run then still waited for the extra second, and outlasted the long timer. It now gets its answer at the lead.
- A closure counted as a reaction only before the probe's planned end, and one in the same tick released a seat. Any unrecorded closure after a probe now counts.
- Worker pools without a timer diverged in 1 of 30 runs, because their queries follow an answer and not a reply. An answer now counts as an input.
- The model has no CPU. On starved cores, a real first run's SDK took 0.8 s to send its call, inside the timer, and a rerun that was slow elsewhere hid that lead. The local time before a sandbox's first call now always counts as a lead.
  By reading, a starved event loop would also find the answer before its overdue timer, so a probe now ends only once the sandbox's threads have run.

## After a test on a real cluster

An independent tester (a model) found that rule 4 [failed slower runs without any timer](bugs/slower-rerun-meets-a-timer.md), which now restart once instead, and that [a slower query hid a faster one](bugs/slower-query-hid-a-faster-one.md).
A small lead also no longer prolongs the wait beyond a recorded answer's age. With these changes, the 40,000 drawn invocations have 1 wrong result, 12 unseen ones and 338 divergences, 18 of them without a timer.
The wrong one, which makes `-seeds 2000` fail, was not traced again; the only one before the rule for slower runs was such a run.

## Costs and limits

- A branch beside a call of over 0.1 s pays a commit for each of its first 32 kinds of write, and then one in 50 ms. So does the first write after that call. Other handlers pay nothing. This was not timed.
- A handler without a timer can now diverge. It takes queries that are faster or slower than the first run's, and a write beside the call that the first run had not made. The drawn handlers have these far more often than real ones: a query takes 0 or 1.5 s at random.
- Before `burst finalize`, entries have no steps or fingerprints and stay sparse, so a concurrent write can hide a timer as in the last release.
- A timer that expires before its SDK has sent the call, or within 0.1 s after that, is unseen as before. With `Promise.race` for 1 s and six busy processes on two cores, 1 of 30 cold first runs did that, and its rerun confirmed the order.
- [A rerun that computes for longer](bugs/slower-rerun-meets-a-timer.md) could still run into a timer. [A later attempt](control-runs.md) has shortened its wait, and its other rules were undone.
