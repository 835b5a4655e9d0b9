# A journal of calls

**Problem.** A rerun got saved results without knowing what the earlier run had done next. A declined payment, a released seat and an asynchronous retry confirmed an order without a seat. A timestamp in a payload
charged twice after a host's death, and so did a retry after a restore, because IDs had a date. Several fixes to rounds, reports and periods had each caused another bug.

**Design.** [The manual](../docs/calls.md) has the contract. The rules are the I/O-free type in `host/calls/journal`. A call costs one commit, parallel calls share one, and answers join the next.
Answers after the last output are never stored, so a retry deletes nothing: it finds a failure of another round at the callee, and records the step to the next try.

[Replay without causing timeouts](replay-without-causing-timeouts.md) has since changed the rules for tentative writes and withheld answers, and added handlers to the model. The counts below are from before that.

## Options

`go test ./internal/host/calls/journal -v -seeds 2000` drives the production type with 20 handlers, warm and fresh sandboxes, up to two kills and two retries. These are simulated counts of 40,000 invocations.
Many handlers are nondeterministic on purpose, so the counts compare rules and predict no rate. Wrong means two charges, or a confirmation or mail beside a release.

| Rule | Diverged | Wrong |
| --- | --- | --- |
| **Chosen** | **4,160** | **0** |
| No journal | 0 | 5,450 |
| No new call during a replay | 5,864 | 0 |
| Any new call | 1,459 | 2,571 |
| A new call of a callee without unrepeated calls | 3,441 | 1,062 |
| The same, only after a warm first run | 3,704 | 680 |
| Any new call that the first run's sandbox had made before | 3,677 | 483 |
| A recorded call that the sandbox had made before may be omitted | 3,458 | 510 |
| An answer waits for all earlier outputs | 6,803 | 0 |
| It waits for the outputs during its call, without a bound | 4,198 | 0 |
| Answers never wait | 6,225 | 0 |
| Writes are no outputs | 4,085 | 1,722 |
| Writes in a call's first 100 ms are outputs too (modelled by adding 100 ms to each age) | 4,385 | 116 |
| Tentative writes are dropped without a probe | 4,160 | 761 |
| Writes are not held after an answer that came out of order | 4,087 | 90 |

**Warm caches.** The chosen rule admits a new call if the first run's sandbox had made the identical one, and its callee has no unrepeated call. Without the first condition, a random choice of provider charges twice.
Without the second, so does a counter of the sandbox in the payload. The handler whose warm run skips a call never diverges. The reverse diverges in 852 of 2,000: an omitted refresh looks like an omitted `release seat-12`.

A tester (a model) then cached a seat map from the function that also holds seats, and the rerun of a charged order diverged. The history now marks a call that its run followed with another to the same callee. Such a call was made
in addition to the order's own, which the counter's was not, so it passes the second condition. The first 8 calls stay in the history, because 32 orders had displaced the one that mattered.

**Tentative writes.** A write beside an open call was first an output like any other, because it may be a release after `Promise.race`. The same tester's deterministic handlers diverged: two queries beside a payment, and a metrics timer of a warm sandbox.
The model had lacked both. A timer fires in every run and concurrent work does not, so the rerun tests which it was. It withholds the answer for the recorded run's age plus a second, and then drops the writes that did not come.
The call's age would be too short for a timer over several steps. The probe stops the clock. Its price is that a handler's own timeout on that call can expire, which ends in a consistent failure.
Dropping the write once a later answer is recorded needs no probe, but a thread pool that is joined after the release records just that.

**A request that fails between two calls.** Hold by a call, charge over HTTP, get a 503, release by a call, raise: the retry charged, diverged, and saved the old error. No rule can hold that charge back, because it is the first thing that the retry
sends, and the same bytes as a read in a harmless handler. But a retry gets the same answers, so it can succeed only if the error had a local cause. An error after a call, a write and then only successful calls is therefore final.
A next try of such a callee sends nothing. A connection attempt counts as a write: at first a mail service that refused connections ended the retries of a charged order. The price is a lost retry if a query fails beside the last of several calls. And a diverged run that has written anything saves `Platform.ReplayDiverged`, no longer the earlier failure.

**Wrong guess.** Writes were first matched by their count since the call began. That gave 7 wrong outcomes in 200: a concurrent write preceded the call in one run, followed it in the next, and passed for the release. They are now matched by the call's age.

**The nonce** is beside the invocation ID, not in it. A result with another nonce is passed like an old failure, so the first try's ID still equals its `aws_request_id`. This reverses half of
[an earlier fix](bugs/calls-of-a-reused-id.md): the second use of an expired ID runs its callees, but under the old keys, as its own handler does.

**Kept.** The expiry watermark and the search for equal calls guard `burst replay`, which no caller's journal covers. Deleting them would bring back [two](bugs/replay-after-a-longer-retention.md) [bugs](bugs/replay-of-an-earlier-releases-nested-call.md).

**Admission.** An append counts in its store's byte budget, and is never refused: its bytes have arrived, and its caller holds a slot. It takes the room of arrivals instead.

**A silent shard.** A suspended caller waits for its callee's shard without a limit, as that shard's own invocations do. A limit would save an error for an order that may be charged. The caller holds only its record, and 64 of them refuse new orders.

## Limits

- **An undo by egress after successful calls.** With both the charge and the release by egress, 487 of 2,000 are wrong. With an answer between the handler's timer and its release, 82 are. Both are outside the table. The host sees a success and then opaque bytes,
  exactly as when the handler stores its order. Replay is wrong for the one, and a fresh call or an error for the other. The same holds for a write within 100 ms of an open call's start, or before its age has tripled since the last recorded write.
- **A failed request, a compensation, and then a write or a crash.** An error report after the release looks like a failed mail after the payment, which a retry must repeat. The rerun sends the request again, and ends in `Platform.ReplayDiverged`.
- **Clients without an ID.** A retry and a second call are the same bytes, and Lambda runs both. One request ID lets polling work and the provider deduplicate. The price is that two intended identical charges become one. This replaces [the watching of resets](bugs/retry-of-an-sdk-without-an-invocation-id.md).
- **Earlier releases** did not store what a run observed. Their IDs depend on an arrival time that is gone with the record. While the record exists, its calls keep their keys, now also after a callee's failure.
  A retry that is due after the upgrade can confirm a released seat, as it would have before it. Version 5 lists only a run's failed calls, and a callee's record does not name its caller, so nothing shows the release.
  Ending all such retries would lose every ticket whose mail had failed. The upgrade steps let them finish first.

## Size

The aim was less source than 315b97f, and it was missed. Without tests and generated code, `host/{calls,runs,runclock,connreset,cpuwait}`, the relay's delays, the coordinator, the ledger, the journal's server and `gateway/{invoker,lambdaapi}`
had 8,087 lines, and had 8,557 with the journal, the queue and the clock. About 1,200 went with rounds, probes and the watching of resets. The estimate had omitted warm caches, network writes and the guards of `burst replay`.

Those packages have since gained the durable queue, payloads and Lambda's management API, so a later count takes single files, the same at both commits: `host/{calls,runs,runclock,connreset,cpuwait}`, `network/delay.go`,
`runtimeapi/{calls,timeout}.go`; `invoker/{probe,repeatid,journal}.go`, `lambdaapi/{nested,legacysdk}.go`, `gateway/{othertries,replay}.go`; `policy/{callers,calleememory}.go`; `dispatch/journal.go`,
`ledger/{journal,equalcalls,callees}.go`, and the coordinator's files of delays, holders, retries, the queue, suspension and permits. Tests and messages are left out.

| Lines (without comments and blank lines) | 315b97f | With the restored IDs |
| --- | --- | --- |
| `host/calls` | 1,596 (1,255) | 1,793 (1,389) |
| The rest of the host | 1,473 (1,140) | 1,588 (1,210) |
| Stores | 702 (547) | 951 (752) |
| Gateway and scheduler | 592 (470) | 628 (499) |
| **All** | **4,363 (3,412)** | **4,960 (3,850), 14% more** |

A reading of `host/calls` and the replay found no duplicate, and `deadcode` no unreachable function there. The journal itself, in the host and the stores, has about 1,100 lines, and 315b97f had nothing like it.
About 250 lines serve only the stored calls of releases before cluster version 6. They must stay, and the total would be larger without them too. Shortening them once already [lost calls](bugs/call-ids-after-two-upgrades.md).

The contract had 1,041 words, and has 594. Its numbers moved to [one table](../docs/failures.md#thresholds-of-calls-and-reruns).
