# One clock for a handler's timeout

**Problem.** A call's lost time was its wait less the callee's whole time, measured recursively when the timeout was due. That charged
[late joins](bugs/caller-that-joins-late.md) and [joins of shallow invocations](bugs/caller-that-joins-a-replay.md) for faults. Both earlier fixes were undone: one stopped the clocks of a cycle,
and the other measured every path through shared callees. Waits at a cap needed verdicts on its holders.

**Design.** The caller's host asks the callee's for a reading of its clock, after 100 ms and then every 100 to 500 ms. The answer comes from memory, so the cost is one message for each open call.
A wait is lost time, except for 50 ms and the callee's progress since the wait began. Time for which no report has arrived does not count, so a timeout needs no last measurement.

## Options

The simulation in `host/runclock` has 2 to 7 invocations with one or two threads, and 1 to 3 faults: silent hosts, lost runs, late starts and paused stores. A timeout is early if the clock passes the needed time by 100 ms.
That time is the duration without faults for a tree, and with joins the time in which some awaited handler worked. All counts are simulated, of 2,000 seeds each.

| Rule | Early timeouts, trees | With joins |
| --- | --- | --- |
| Released: the wait less the callee's whole time (modelled without its limit on depth) | 0 | 137 |
| First proposal: add the callee's progress to the caller's clock at the start of the wait | 37 | 135 |
| **Chosen:** add the wait's loss to the caller's loss at the start of the wait | 0 | 0 |

The first proposal looks equivalent, and is not. One thread's call stalls for 2 s while another's callee works for 2 s. The first thread's next call of 2 s then starts at 2 s and ends at 4 s, although the
handler needs 2 s without the fault. The host does not know which thread makes a call, so it must carry the highest loss forward, not the highest progress.

## New callees

In the checkout, every payment outlasted the first report, and reports took about a tenth of the hosts' profile: a read at the callee's shard, two or three gRPC calls, and a sample of the callee's threads for each.
The early report exists to find a join's baseline. An unnamed call of a first run starts its callee, so its baseline is zero and its result is exact. Its reports only keep the timeout from being late, and come every tenth of the
caller's timeout, within the same 100 to 500 ms. After a restore such a call can join after all, and is then charged 500 ms too much at most. Half of the simulation's new calls use this rule, with no early timeout.

## Cycles

Runs that await each other report no progress to each other.

| Option | Verdict |
| --- | --- |
| Report lost time, or assume progress since the last report | Not built. Any offset circulates for ever, as in the undone fix. |
| Report intervals of lost time | Not built. Their union converges, but stops the clock of a pool of workers nearly always, and results would need lists. |
| Report the set of awaited IDs | Not built. It grows with the fan-out. |
| Wait for suspension, and search the stored edges | Costs a minute more, and a rerun. |
| **Report the age of the information** | Chosen. In a chain it stays under 0.5 s for each level. In a cycle it grows with real time, and its excess over 10 s counts. |

A first version subtracted that excess from the reported age, so that a join's baseline could stop the cycle again. In 200 simulated cycles with faults, the latest timeout was 20 s late, the faults included, and no run was blocked.

## Blocked callers

The old limit was a minute of lost time in all. With reruns that use no attempt and replay their answers, that would let an endless loop of slow calls run for ever.
A caller is now blocked only if one call has made no progress for a minute, or its abandoned calls have lost that long.

## Limits

- A joined run that is lost before its first report leaves no record of how far it was, so its rerun counts for nothing. Counting it in full, as at first, could save a false timeout. The callee's own timeout bounds the wait.
- A result that arrives without any report counts for at most one interval, which may precede a join.
- A call counts 50 ms however long its payload takes, so a loop of large calls times out late.
- `schedstat` shows a thread that yields as it shows a preempted one. Counting that time would save false timeouts on a saturated host, so [such a run loses its yields](bugs/yielding-handler-timed-out-late.md) instead.
