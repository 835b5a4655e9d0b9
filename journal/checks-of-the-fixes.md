# Checks of the fixes since 21284de

Independent testers (models) ran unchanged binaries as separate processes. Each fault that they found has a file of its own here, or a line in the README's known issues.

| Code | Part | Finds |
| --- | --- | --- |
| 4918399 | The core, with a recorded history of 305 faults and 396,384 IDs: no lost result, no second completion | 9 |
| 4918399 | Clients and connectors | 8 |
| 4918399 | The operator's tools | 9, one of them also found by the first |
| The fixes | Stores; calls; chunks and backups; gateways; sandboxes and runtimes | 5; 8; 4; 4; 8 |
| e7ed3a1 | Later fixes, with a history of 151 faults and 16,533 IDs: no lost or changed result. Five runs of a 3 s handler timed out at a load average of 400, and were not repeated. | 2 |
| 33a3d5f | Later fixes | 4 |
| 18cb0f2 | The core, with histories of 238 faults and 40,396 uses of IDs on 3, 4 and 6 stores: no lost or changed result | 6 |
| 18cb0f2 | Clients and runtimes; the operator's tools | 6; 4 |
| e497dbc | The fixes of calls, with an upgrade from 18cb0f2; of seeds and sandboxes | 3; 4, six of the seven in those fixes |
| e497dbc | The fixes of stores, S3 and the client, with upgrades from 18cb0f2 | 0 |
| 8b4118d | The core, with 152 faults: no lost or changed result; clients; the operator's tools | 4; 3; 3 |
| de440bd | The core and calls, with 308 faults and 144,317 requests: no lost result; clients; the operator's tools | 5; 4; 6 |
| d1dd51c | The fixes of runtime clients, uploads and the verifier | 3 |
| 819665d | The fixes of random state | 6, all regressions |
| 33084ec | The fixes of drains and scrubs | 1 |
| 2adc804 | The fixes of calls, with 100 faults; the fences of voters, which were then undone | 6; 2 |
| 7b04c42 | The fixes of repair, uploads and equal generators, whose Ruby part was then undone | 4 |
| 66987c7 | The fixes of Ruby and .NET | 3, none a regression |
| dd6a90c | The fixes of replays and deploys, with 29 faults and 5,601 uses of IDs: no violation | 5, and a weakened test |
| a03683a | The last fixes, with 57 faults beside CI. Two runs of a 3 s handler timed out, and an outdated checker made the second history inconclusive. | 0 |
| 8560f91 | The core, with 221 faults and 40,001 uses of IDs: no lost or changed result; clients, with 101 faults; the operator's tools, with 163 procedures | 3; 5; 6, one of which lost all data |
| e9033ba | The fixes of stores and uploads; of Ruby; of reruns | 4; 2; 4, five of the ten in those fixes |
| b8510c6, ed7f8c4 | The fixes of Node.js; of restores, drains and alerts | 3; 2, all in those fixes |
| d19c52a | The fixes of egress; of replays, with 65 faults and 12,848 uses of IDs | 5, two of them regressions; 3 |
| d0caf40 | The second fixes of egress and Ruby | 1, and two documented costs |
| c0e71a9 | The second fixes of replays, joins and Node.js | 2 regressions, whose fixes were undone |
| b8cddae | Histories on 3 and 5 stores, with 79 faults and 18,481 uses of IDs: no violation. Starved CPUs reproduced the earlier timeouts of 3 s handlers. | 1 |
| d26187f | The second fix of reruns | 4 regressions |
| 80ae328 | The core, with 90 faults and 16,532 IDs, also on S3: no lost result; clients, with 12,922 orders; the operator's tools, with 90 procedures | 5; 5; 5, one of which lost all data |
| 8b98a9f, 8f06508 | The fixes of egress and seeds; of reruns and waits for a CPU | 4; 2, all regressions |
| ef4d04e, bdb81b6 | The fixes of stores; of gateways and old SDKs | 3; 2, four of the five regressions |
| 4b1fb2f | The second fixes of egress; the fixes of pages | 2; 3, four of the five regressions |
| 4b1fb2f | Histories on 3 and 5 stores, with 59 faults and 15,584 IDs: no lost or changed result | 2 |
| 3f63e50, e378b90 | The last fixes of drains, old SDKs, `--trust-disk` and reruns | 2; 3, three of the five regressions |
| 46abffe, d15f23f | The core, with 128 faults and 28,576 uses of IDs: no lost or changed result; clients, with 22,090 orders; the operator's tools | 2; 2; 3, one of which lost results |
| ac5ab85 | The fixes of drains; of payloads, mounts and log export | 1; 1, both regressions |
| ad26328 | Longer reservations for reruns, which were then undone | 2 regressions |
| e5829fb, a9f23a2 | Two fixes of reruns after a compensation. Histories had 88 faults and 14,726 IDs. Two overloaded runs of the four had 31 timeouts and 10 reruns without a host fault, which were not all traced. | 4; 2, all variants or costs |
| cc70292 | The second fixes of drains and log export | 3, two of them regressions |

Collection ran only with a shorter grace or with aged listings, and the daily scrub of disks not at all. Nobody has run AWS's Java SDK or Rust runtime, cgroup v2, or a .NET snapshot that was really 12 hours old.

About a quarter of the finds from 8b4118d to 80ae328 were regressions of fixes, most of them in random state and in calls, and so were most of the later ones. Each wave of testers found some in the previous wave's fixes.

## The first testers' scripts

At 66987c7, 151 of the 163 scripts that had shown a bug in 21284de passed, and the table has the others. So did 151 at 39679ac (two of them at f4b0190), with two differences.
The one for a known ID under overload passed, which is chance. The one for a failed handler's leftover calls stopped at its check for attempt 2: the error was rerun for a stalled call, and
for a wait for pages because its message quoted a callee's stack trace with the word "timeout". Without that check, all 80 refunds were paid once, at attempt 4.

At 8859e31, 152 passed. The one for leftover calls did so only at its second try, and two of the three with identical parallel calls still stop.

| Scripts | Outcome |
| --- | --- |
| A short seed; rollbacks and small caches against the origin bound; a known ID under overload | These four still show their known issues. |
| A rollback without a change ID that a proxy delays | It still undoes a later deploy. The manual tells plain HTTP clients to send an ID. |
| Three with identical parallel calls, which are now refused | With numbered payloads the bugs are gone. One also needed a shorter timeout and more retries. |
| Four whose set-up fails: three of drains, and one of a grown cluster | With an adapted set-up the bugs are gone, except for the known issue of old flags. The full store's write never blocked, so that path did not run. |

Of the nine cluster scripts for the bugs of 2f3ee6b, seven passed at 22dae3e and at 39679ac. At the former, one more passed once its set-up restarted the first store to grow, and one needs a rolling upgrade.

## What the fixes cost together

Three alternating runs on a 32-core virtual machine (AMD EPYC), with `--hosts 12 --starts 2400 --host-cores 2 --control-cores 6`. In the last run of 33a3d5f, its
processors waited 203 s for the physical ones, against 1 to 17 s in the others, and two decisions took over 50 ms.

| | 21284de | 33a3d5f |
| --- | --- | --- |
| `burst`: p99 start, ms | 37, 10, 15 | 15, 8, 30 |
| `burst`: CPU in nodes for each start, ms | 35.6, 31.8, 29.8 | 27.0, 28.5, 37.4 |
| `cold`: p99 start, ms | 60, 48, 38 | 38, 37, 101 |
| `cold`: CPU in nodes for each start, ms | 30.8, 30.3, 29.9 | 27.7, 28.2, 39.2 |

No cost shows above the noise. The comparison includes the changes of a4a0ace. Reads of finished results, which now need a quorum, deploys and backups were not timed.

The same comparison of 18cb0f2 with 7629d4b decides nothing: the processors waited 199 to 570 s in every run, and both commits missed promises.

| | 18cb0f2 | 7629d4b |
| --- | --- | --- |
| Wait for processors, s | 199, 531, 363 | 570, 454, 323 |
| `burst`: p99 start, ms | 63, 103, 104 | 263, 105, 201 |
| `burst`: CPU in nodes for each start, ms | 37.6, 46.9, 42.8 | 46.4, 46.8, 45.0 |
| `cold`: p99 start, ms | 87, 289, 111 | 1,069, 201, 129 |
| `cold`: CPU in nodes for each start, ms | 49.1, 56.3, 50.2 | 62.6, 56.0, 45.2 |

Later comparisons, in the same way. [The figures](earlier-figures.md#on-one-machine) have the latest.

| | 21284de | Candidate |
| --- | --- | --- |
| d26187f, `burst`: p99 start, ms | 59, 38, 44 | 37, 31, 40 |
| 39f5ad1, `burst`: p99 start, ms | 78, 41, 53 | 31, 25, 38 |
| 39f5ad1, `cold`: p99 start, ms | 66, 44, 56 | 46, 37, 48 |
| e5829fb, `burst`: CPU in nodes for each start, ms | 37.2, 35.0, 34.7 | 32.0, 32.2, 30.9 |
| e5829fb, `cold`: the same | 37.4, 31.9, 30.7 | 33.0, 32.9, 31.3 |
| 80ae328, `rate-overload --duration 30s`: decided in 50 ms at the client, % | 24, 27, 32 | 99.7, 99.7, 99.8 |
| The same: invocations with a late decision, of 180,310 | 121,037, 116,297, 102,434 | 488, 603, 387 |
| The same: goodput, %; second function accepted, % | 59, 67, 99; 8, 11, 18 | 105, 89, 96; 98, 98, 98 |

## A second reader of the changed tests

A model that had written none of them read every removed or changed line of the tests from 21284de to 8f06508. Of 112 files, 79 were as strict, 25 followed a documented change, and 8 were weaker.
Four tests got their strictness back: two of upgrades, one of large commands and the simulation. These stay weaker:

- `TestBrokenHostTakesItselfOutAndCostsNoAttempt` retries refusals. Without that, 1 of 13 runs got a 503 for a late decision.
- `TestWarmAccessSendsNoRequest` needs one clean mount of five, and six counts of faults excuse pages that the kernel has reclaimed.
- `burst verify` waits 12 s after four interruptions of hosts, because a fifth and sixth would rightly exhaust the attempts.
- `.ci/run` has a longer timeout, and runs the herding test alone under the race detector.

Later readers found these weaker too: `TestGoCollectsBeforeItReachesTheMemoryLimit` stops the world for its collections, and the tests of a timeout after a stalled call and of a briefly unreachable gateway are known failures.

No test covers the rerun at the limit of the wait for a CPU, which ran on real binaries.

## Leads that proved real

[Rejoined stores](bugs/rejoined-stores-lost-a-deploy.md), two stores at one address, a restore beside a starting store, an empty store during an outage of S3, and a replay after its named callee had expired were all bugs, and are fixed.
So are [a drain that ended at a 503](bugs/drain-ended-at-a-temporary-error.md) and [`--trust-disk` on an empty store](bugs/trust-disk-on-an-empty-store.md).
Restarts during a drain with a missing store stop the catalog until that store returns, which the manual now says. After a function has lost its manifests, a deploy ends the wait of its invocations.

A restore did reissue change and token IDs, so revoking a token of the old cluster could hit a new one. It now skips 10^9 IDs (`TestRestoredCatalogReissuesNoChangeID`).
Two restores of one backup still issue the same IDs, and so does a backup whose catalog has issued none under the present rules.
Env files did keep backticks around a value and `\u` escapes as text. Both are now refused with the remedy.

The reruns above a cap after a restore, and the prewarmed copy with a dead connection, were [both](queued-calls.md) [bugs](one-rerun-rule.md). Two leads went with the probes and the held reruns.
Sixteen workers that make calls of 5 MB in an endless loop still outlast a timeout of 3 s by over two minutes, on 4 cores. Each call counts 50 ms and its callee's time, and the rest is the stores' queue for large events. The timeout is late, and not wrong.

## Leads about stores that lose no data

| Lead | Outcome |
| --- | --- |
| `fully_replicated` once turned true after a restart during a drain that lacked space | Not reproduced. `TestRestartsDoNotCompleteADrainThatLacksSpace` kills each of four stores in such a drain, and the status stays false until there is room. A likely cause is harmless: a start deletes the logs that Pebble keeps for reuse, which can free enough space. |
| Each repeated drain of a removed store restarts the check of chunks | The same test repeats the drain after each restart, and it completes. By reading, a repeat only makes the directory's leader ask again: each store keeps its audit while the members stay the same. |
| A test of a full disk once panicked with ENOSPC | A bug. A store that was stopped while a write waited for space gave Pebble the last error, although space had been freed since. It now tries once more. With a disk that is still full it ends in that panic, and loses nothing that was acknowledged. |

The other leads about S3 and full disks below concern time and availability, and no answer.

## Leads that nobody has followed

- With S3 on overloaded cores, a deploy of 16 MB took over 170 s, also at 80ae328.
- One `store:fill-disk` on six stores caused 8 s of 503s, which 27 more did not repeat.
- A .NET 8 thread that loops on `GC.Collect` made initialization time out.
- `TestCallerTimesOutOnlyWhileItsCalleeRuns` probably failed once under load. a29feac removes a likely cause, which was not reproduced.
- A function error runs again if its host paused for 250 ms, so a test that expects the first attempt can fail on a starved machine.
- A deploy got 408 once, with four clusters on two cores under the race detector.
- After an upgrade, an idle shard may refuse replays that are older than half the retention time. Two equal calls of an earlier release may refuse each other's replay after a 429.
- An object that is refused for good keeps its readers' callers waiting. One failed read still killed all of its version's sandboxes.
- About one unreserved callee started every 5 s while others should have held all unreserved slots.
- Python output without a final newline is lost at a timeout. An asynchronous try that later succeeds is still exported as `burst.invocation_failed`.
- A freed Ruby generator that malloc has merged with its predecessor is still filled. That matters only if a thread without Ruby's lock reuses it at once.
- postgres.js failed one query in each reused sandbox after its connection was terminated.
- One load with abandoned uploads was served at 57% after 8bfb86e and 87% before it, on overloaded cores.

## A set-up that failed by chance

`TestReplicaWithACommitThatItsGroupLacksIsKept` assumed that two restarts of one store raise every group's term above the absent store's. Once they did not, that store deposed the leader, and
the forked group stopped with all its copies kept. The test now restarts until the terms have passed. Its assertions are unchanged.
