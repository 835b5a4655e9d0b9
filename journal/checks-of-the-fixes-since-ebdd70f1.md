# Checks of the fixes since ebdd70f1

Independent testers (models) found 110 bugs in ebdd70f1, and showed them with 119 scripts that run unchanged binaries as separate processes. Each bug has a file in [`bugs/`](bugs), and each open one a row in the [known issues](../docs/known-issues.md).

## The first testers' scripts

At ef24a3eb, 117 of the 119 passed, in one run on busy cores. At fdf6ed87, three had, two of them by chance.
The two that still fail expect success where the fix is a refusal that names the remedy: a handler's rename in one apply,
and a registry that redirects to a private address. Copies that require the refusal and follow its remedy pass, and a tester who had not written them accepted both.

The scripts of limits should run on eight idle cores, and have not: on busy ones, some miss their bugs. At 40224a7c, 118 controls passed.
One could not test, because it also requests a join token before the signer is renewed, which is now refused. A copy without that request passes; only the fix's author has checked it.
A script that passes does not show that its cause is gone. Four of the 110 had a variant that it missed, of which a timeout that a replay causes is still open.

## New testers

| Code | Part | Finds | Regressions among them |
| --- | --- | --- | --- |
| c1bb39dc | The core, with 156 faults, 62,764 requests and 15,946 IDs: no lost result | 4 | |
| c1bb39dc | Clients; the operator's tools | 10; 9 | |
| The fixes | Stores, cancellation and delivery, with 95 faults and 8,747 IDs, also through an upgrade and a rollback | 2 | 2 |
| The fixes | Calls, with 47 faults and 1,270 orders | 5 | 3 |
| The fixes | Management, with 42 faults and about 4,000 calls against a model; zip files | 6 | 3 |
| The fixes | The queue, with 8,730 events; hosts | 3 | 3 |
| The fixes | Snapshots, with over 40 further libraries | 2 | 2 |
| The fixes | HTTP servers | 2 | 2 |

Four more were found while fixing, and one regression by CI beside load.

Three quarters of the finds in the fixes were regressions, although every fix had passed its test, its script and its control. Three came from a rule that was right for a finalized cluster or a new snapshot, and wrong for what the release had stored or still ran.

## Testers of the changes after 56da41de

| Part | Without a find | Finds | Regressions among them |
| --- | --- | --- | --- |
| Delivery, placement, hosts and the decision's path | 51 faults and 15,716 IDs; 3,649 answers through an upgrade and a rollback; origin reads of 1.0x through 15 restarts of stores and 25 wipes; 104 hosts | 3, all fixed | 3 |
| Calls and servers | 15 faults, 420 orders and 120 large results; 32 events of serial queues | 6: three fixed, one of them by undoing its cause; one much rarer; two open | 5 |

Three of those regressions gave a double charge or confirmed a released seat, although each fix had passed the model and the earlier scripts.
**Their second fixes have had no tester**. At fc021a62 three of those scripts and four controls passed, and [the double charge](bugs/retry-after-an-unread-answer.md) still showed. Of the first testers' 119, 117 passed, with the same two exceptions. Nor has anyone tested the stores' fixes, of which cluster time by the median has never met a wrong clock.

A reader who had changed none of them compared the tests that lost lines between 56da41de and 025e624d, and found these weaker. Another has since gone through all but the first:

| Test | How it was weaker | Now |
| --- | --- | --- |
| The placement's simulations | The limits are unchanged, but the model was refitted until the release's placement met them, and bursts drain for four times as long. They are no independent evidence. | Unchanged |
| `TestPayloadCommitsWhenAllDisksAreEquallySlow` | As an expected failure it needed 40 commits without an error at 3 s a write. It has 4 with retries at 2 s, and looks for one reason in the log. | `TestStoresWithEquallySlowDisksNeverHandOver` has the 40 writes of 3 s, in ticks and for 20 orders of the stalls. A real cluster cannot exclude every error, because a starved store may lose its leadership. |
| `TestResponseSurvivesACloseWithUnreadInput` | It has a larger buffer, bypasses the adapter, and needs `CAP_NET_ADMIN`. | `TestResponseOfAServerThatLeavesTheRequestUnreadArrivesWhole` takes the whole path and never skips. **It showed that [the bug was not gone](bugs/early-server-response-became-502.md).** |
| `TestWaitersForALostChunkShareItsFailedFetch` | Its bound grows with the time taken. | Unchanged. It never had another bound: two fetches, and two more for each second, after which the product must ask again. That second is tested in virtual time. |
| `TestHandlerGetsTheNumberOfTheVersionThatItCalled` | It polled. | The first answer must have the number, unless it took the second for which a host waits for the catalog. |
| `TestSilentPeerIsAvoidedUntilItAnswers` | It polled. | It also runs without hedges, with the old assertion. |
| Three tests of the swarm that count requests | They run without hedges. | Unchanged. They were written before hedges, and have their old assertions and workloads. |
| Three tests of the probe | They have narrower workloads, and a timeout of 500 ms for 1. | A rerun now [repeats the wait](repeating-the-wait.md), so the old workloads reach no extension, and no answer can come in 1 ms. The two loosened bounds are exact times instead. |
| `TestEveryOtherRuleIsWrongOrDivergesMore` | Any variant could also pass by a drawn handler. | Only one may, and it must. Its chosen handlers show no harm. |
| `TestExtractionCopiesFilledRangesInsteadOfFetchingThem` | An evicted page was no longer covered. | It evicts one page of some filled ranges. |

That reader also found promises narrower: a slower rerun can undo a step under more conditions, recorded writes may leave a run that is restarted, and a store's restart can cost one more origin read.

## Leads that nobody has followed

| Part | Lead | Evidence |
| --- | --- | --- |
| Calls | The script of [a slower query that hides a faster one](bugs/slower-query-hid-a-faster-one.md) passes alone, but had 2 wrong results of 7 on overloaded cores. | Seen once; not traced |
| | The journal's model has one wrong result in 40,000 with `-seeds 2000`, and 18 of 10,024 handlers without a timer diverge in it, where none did. | Simulated |
| | A timer that expires before its call has been in the host for 0.1 s has a known issue, but no test of its own. TLS and a drain with uncommitted results were not tried. | 1 of 30 cold runs on busy cores |
| Stores | Three of six stores that lose their disks together lose chunks that no host has stored yet. | Seen on starved cores |
| | An experimental build of the decision's path left 3,341 requests without a right answer. Its harness counted wrong and missing ones together, and kept no log. | One local run; not reproduced |
| | An acceptance after 5 ms counts free slots without regard to reservations or memory. One store can lead every group. | Read |
| Queue | Beside 1,000 backlogs with a cap of 2, another function had 1,045 of 1,500 first tries. The inferred cause is fixed in simulation, and that load was not repeated. | One of two runs |
| | A checkout's ticket has a p99 of 590 to 820 ms, against the release's 40 to 140, probably because events yield on saturated hosts. | Measured |
| | One inversion of a serial queue's order while nodes of the release remained. Recursive Events escape the pace. `--failed --since` reads all failures. | Seen once; read |
| Delivery | After a restart, a store may send a chunk once more although a host has it. A fleet that grows between restarts was not tried against the bound of 3x. | Read |
| Hosts | With a host's sandboxes stopped by SIGSTOP, four invocations waited 50 to 101 s under a healthy status. | One run |
| | The limit on process IDs has not run on cgroup v2. More simultaneous `clone` calls than its reserve can fail one. Recursion under saturation can prolong a drain. | Read |
| | The end of a start's short time slice can undo a handler's `nice()` of the same instant. | Read |
| URLs | A new gateway with an old host answers a text of 3.9 MB with 502. | Seen |
| | The gateway overwrites `x-forwarded-prefix`. An absolute or relative `Location` can leave `/fn/NAME`. Work after a response is cut off, or logged under the next invocation. | Read |
| Java | `java.time` and `Optional` were not compared with AWS's client. | |

Not timed: a start with a large writable file in `/tmp`, Java's first invocation, a warm `--port` server, [the write-back](paced-write-back.md) after its second fix, and the further commits of [repeating a wait](repeating-the-wait.md).
