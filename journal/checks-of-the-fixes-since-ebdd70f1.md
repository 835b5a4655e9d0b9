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

## Testers of 73d9dd83, and of the fixes after it

| Code | Part | Without a find | Finds | Regressions among them |
| --- | --- | --- | --- | --- |
| 73d9dd83 | The core | 175,005 requests under 139 faults: no lost result, second completion or wrong version | 8 | 1 |
| | Clients | 20,944 invocations under 93 faults; about 50 libraries of Python and Node.js against a plain process, of which 9 differed | 12 | 2 |
| | The operator's tools | 8,700 IDs through upgrades, rollbacks, drains and restores; 2,000 scheduled functions | 6 | 0 |
| The fixes | Calls and servers | 425 orders under 16 faults; 10,660 resets | 5 | 5 |
| | Stores and the queue | 47 faults; upgrades from ebdd70f1 and rollbacks, without a false alarm of the keys' copies | 5 | 4 |
| | Snapshots | | 5 | 3 |
| | Hosts and gateways | | 4 | 4 |
| The second fixes | All but hosts | | 5 | 4 |

The first three testers' copies lacked the package `calls/journal`, by my mistake, so they did not read the replay.
**Twenty of the 24 finds in the fixes were regressions.** Most ended with the removal of the fix's cleverest part: [control runs](control-runs.md), the earlier answer of a slower rerun, overwritten process IDs, pools that discard, [a common memory limit](bugs/oom-victims.md), and passing over expired events.
Each of those had passed its model or its tests and its script. What was changed after 49ca57d0 has had no tester. Nor have the refusal of a drain without room, the log of a long transfer, the paced reruns or the replacement of a schedule.

At 4c3b0ced, 111 of the first testers' 113 scripts other than those of limits passed, with the same two exceptions.

A rolling upgrade from 73d9dd83 splits the replicas, because cluster version 8 has gained commands and fields since. That commit is no release.

A default `burst verify --seed 897607161` ran once, at 73d9dd83 on five shared cores. It failed for 3,249 decisions over 50 ms, and every other rule held. So did [the later runs](recovery-from-dropped-results.md#later-runs).

### A second reader of the tests and the limits

At 0577f181, no test was weaker than at 73d9dd83 without a documented change of behavior. Two former expected failures, of the spill and of the lost record, pass on another case than they had, and what remains of each is a known issue.
The undo in 260c7e37 no longer checks the boundary of the least timeout of an unread answer.

That reader agrees that no fix exists for: a rolled-back first store, network writes that a rerun repeats or contradicts, errors after a short pause, identical calls without an SDK's ID, retries from before cluster version 6,
seeds from the clock, origin reads with small caches, the daily check of S3, a completed ID on a saturated store, and the wait for a silent shard. **These have a fix that was not built:**

| Limit | The fix, and its price |
| --- | --- |
| A diverged rerun's short timer | Hold writes from 0.1 s: 76 simulated errors in place of 1,595 wrong outcomes |
| Inode numbers that initialization has saved | Intercept `stat`, at 150 times its cost |
| A delayed change without an ID | Require an ID on the native API, which breaks plain clients |
| An HTTP/1.1 submit waits between 60% of the CPU time and saturation | Refuse there too |
| A flood without a token displaces slow signed uploads | An access key ID that cannot be guessed, and is checked before the body |
| A recursion beyond its cap waits for a minute at each level | Suspend it at once |
| Late starts from empty caches, and in a function's first surge | Extents; a cost that is measured at the deploy |

## Testers of c4eb3bfd, and of the fixes after it

| Code | Part | Without a find | Finds | Regressions of the new fixes |
| --- | --- | --- | --- | --- |
| c4eb3bfd | The core | 81,378 requests under 109 faults | 7 | |
| | Clients, and about 40 libraries of Java, Go and Ruby | 2,913 orders under 109 faults | 14 | |
| | The operator's tools | 7,000 IDs under 56 faults with mixed releases | 6 | 1 |
| The fixes | Stores and cells | 34 faults; upgrades and rollbacks | 2 | 1 |
| | Snapshots and uploads | Snapshots of the release on new hosts, and the reverse | 8 | 6 |
| | Calls | About 900 orders | 8 | 5 |
| The second fixes | Calls and snapshots | | 4 | 4 |
| cf6465b11 | [Every promise](promises-checked.md) | 164,800 requests under 234 faults | 2 | |

The tests beside load found one more, [a leader with a hung disk](bugs/leader-elected-with-a-hung-disk.md).
Of the fixes that the second reader had seen, the hold of writes from 0.1 s was built and [undone](bugs/short-timer-of-a-diverged-rerun.md); inode numbers and wrong signatures are partly fixed; the others were not built.
Also undone were a paced restart of reruns, [the quota of an expired queue](bugs/expired-queue-overran-the-quota.md), and [the end of a hold at a retry](bugs/release-stood-for-a-missing-write.md).

**Five regressions stay,** each a clear error in place of a wrong answer: a retry after a timeout inside a large answer, a retry with another `ClientContext`, a new call that times out behind a slower thread's write,
and the false barriers of a Go timestamp and of a Ruby thread's name. The `ClientContext` case needs no fault, and works in ebdd70f1.
Every change to the replay that was meant to save a correct handler from an error produced a wrong result elsewhere. Its rules compare times and positions of writes that no host can attribute to a thread, and further rules will not end that.

A second reader went through the tests that changed from ebdd70f1 to 56da41de, and after c4eb3bfd. Two weakened ones were restored. These remain:

| Test | How it is weaker |
| --- | --- |
| `TestBucketReadsStayWithinTheBound/errors` | Its proxy no longer fails one object twice in a row. |
| `TestFleetKeepsItsCopyInSmallCaches` | [With hedges](bugs/hedges-displaced-the-fleets-copy-in-a-test.md) it requires 3x instead of 1.1x. |
| `TestLaggingStoreReceivesSnapshotsAfterCompaction` | It allows one more copy for each change of leader, which is a known issue. |
| The expected failure of the origin's total reads | It shows the limit, but no product could pass it. A version with rollbacks could, and was under 3x in 2 of 20 runs, so it was not kept. |

`TestOverloadKeepsMemoryBounded` failed once at four times CI's load with stalled syncs, and is unchanged. The single failures of `TestBucketReadsStayWithinTheBound/healthy` and `TestTrafficFillsEveryHost…`, and seven timeouts with the race detector, did not recur and have no known cause.

### The final code

Three changes to the product followed cf6465b11: the handover of a stalled leader, an undo in calls, and the resumed queue. Two more testers ran the history checker, and tried those changes for 10 to 20 minutes each:

| Code | Requests | IDs | Faults | Violations |
| --- | --- | --- | --- | --- |
| fdc3cc17, with the first two | 36,820 | 10,099 | 71 | 0 |
| 8e03e8a0, with all three | 51,270 | 13,155 | 51 | 0 |

A stalled winner's outage fell from 6.4 s to 1.1 to 1.5 s. With all three disks slow, which is outside the fault model, shards were unreadable for 56 to 69% of the time instead of 51 to 55%.

| Scripts | Code | Passed | The others |
| --- | --- | --- | --- |
| Of ebdd70f1's bugs, without limits | 4c04dece | 110 of 113 | Two expect success where the fix is a refusal, and their copies passed at 8e03e8a0. One could not set up on busy cores, and passed on idle ones at 8e03e8a0. |
| Those of calls, history and the sale again | fdc3cc17 | 29 of 30 | The same set-up |
| Their controls | fdc3cc17 | 112 of 113 | The join token's, as above |
| Those of limits, on eight idle cores | 8e03e8a0 | 6 of 6 | |
| The studies of calls, snapshots and failures | fdc3cc17 | 11 of 11 | |
| Of 21284de's bugs | 4c04dece | 148 of 163 | Below |

Of those 15, four show known limits: two of the origin's bound, the first store's old disk (its set-up is refused), and a provisional exit on busy cores. Ten are [outdated by an intended change](earlier-testers-scripts.md#outdated-by-an-intended-change-11) from before ebdd70f1, and their copies were not run again.
One counts the objects of a file of `/tmp`, of which there are now more. A copy that requires each range instead passed, and a second reader found it as strict, although both now reach the restore and not the handler's read.

## Leads that nobody has followed

| Part | Lead | Evidence |
| --- | --- | --- |
| Calls | The journal's model has one wrong result in 40,000 with `-seeds 2000`. | Simulated |
| | A drain with uncommitted results, Go's SDK and mixed releases were not tried. Suspending a recursion at its cap sooner is possible. | |
| Stores | Three of six stores that lose their disks together lose chunks that no host has stored yet. The building host could keep them. | Seen on starved cores |
| | An experimental build of the decision's path left 3,341 requests without a right answer. Its harness counted wrong and missing ones together, and kept no log. | One local run; not reproduced |
| | One ID had 8 starts with `Burst-Attempt: 5`, probably restarts within an attempt. Two results of `out of memory` had attempt 7. | Seen once each |
| | One store can lead every group. A paused virtual machine keeps a stale cluster time until its next sample. A deploy that begins under an unconfirmed clock has an intent of the wrong age. | Read |
| Queue | A checkout's ticket has a p99 of 590 to 820 ms, against the release's 40 to 140, probably because events yield on saturated hosts. | Measured |
| | Recursion through a version's number is not seen. `--failed --since` reads all failures. | Read |
| | Reruns and queued calls wait in one cell while arrivals take the slots of others. | Read |
| | In a cluster with a store and a host of ebdd70f1, five accepted invocations had not started 10.5 s after their cap went from 4 to none to 5 around a store's restart. The harness then stopped. Another such run had not drained after 49 s, and its history was not kept. | Seen once each; about 95 probes passed |
| | A cancelled handler ran on for 1.07 s in a mixed cluster, during a stalled disk. Its result was `Platform.Cancelled`. | Seen once |
| Delivery | A fleet that grows between restarts of the stores was not tried against the bound of 3x. | Read |
| Hosts | The limit on process IDs has not run on cgroup v2. More simultaneous `clone` calls than the reserve can fail one. | Read |
| | The end of a start's short time slice can undo a handler's `nice()` of the same instant. | Read |
| | One of 24 deploys to a new fleet had not ended after 58 s. | [Seen once](spill-in-a-cold-surge.md#after-the-changes-to-admission-and-memory) |
| Snapshots | A pool of an unknown library reconnects with the deploy's password. A guard on the process ID of another form is missed. .NET's heap is scanned with its dead objects. | Read |
| | A value that initialization draws from Java's `new Random(System.currentTimeMillis())` is shared. A check of `psycopg_pool` hung until the timeout. | Seen once each |
| URLs | Work that a route does not await, or that takes over 2 s after its response, is cut off. | Read |

Not timed: a start with a large writable file in `/tmp`, Java's first invocation, a warm `--port` server, [the write-back](paced-write-back.md) after its second fix, and the further commits of [repeating a wait](repeating-the-wait.md).
