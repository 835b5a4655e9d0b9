# Independent check

Models that wrote none of the product listed its promises and checked them from outside, in seven checks. Each used only
the binary, `cluster.json` and HTTP, apart from one unit test in the fifth and a debug build in the seventh. Their clients, handlers and history checkers share no code with `burst verify`, and
are not in the repository. The third check extended the tools of the second, and the sixth those of the fifth. The seventh reused the process and firewall code of an earlier checker.

## Seventh check: ebdd70f1 to a75fbab4

It covered calls, the queue, staged releases, large payloads, zones, the catalog's outage and rolling upgrades together. At a75fbab4, the last commit with code,
nothing was lost and no answer was wrong. **The 50 ms were not held, and no default `burst verify` passed.**

### Method

Eleven functions in Python and Node.js get 18 new IDs a second, through the native API, the queue, the Lambda API and function URLs, with duplicates, other events under one ID,
and payloads of up to 6.2 MB. Each run reports to a witness. An order holds seats, charges through an alias, and then mails or releases, some in parallel, with a timer or with a timestamp.
Operators deploy, stage, promote, roll back, move aliases, pause, cancel and revoke tokens meanwhile, and a schedule is due every second. Links are cut with nftables, so the nodes of a zone still reach each other.

| Scenario | Cluster | Events |
| --- | --- | --- |
| Upgrade by zone | 6 stores, 6 hosts, 3 zones | From e3cbc0b0 to the commit, back and forward again, with faults while both run; finalize; faults |
| Upgrade by node | 3 combined nodes, 3 hosts | The same from ebdd70f1, with 6% large payloads |
| Catalog | 9 stores, 2 shards, 3 zones | Its majority killed for 62 s and cut off for 15 s; faults of zones |
| Zones | 9 stores, 3 zones | Faults of zones and nodes, a wiped store while another zone is down, a replaced store, a backup and its restore |

Only the last has its data on a disk, and the others on tmpfs. One command runs them in 11 minutes. It then plants 32 errors in a history, one at a time, and the checker found each.
All runs shared a 32-core EPYC virtual machine with a load average of 50 to 500, and had six of its cores unless noted.

### Promises at a75fbab4

18,593 IDs in 40,093 requests, with 114 reruns. There were 40 faults (18 of zones, 20 of nodes, 2 of the catalog) and 27 rolling restarts of a node or zone.
The upgrade by node ran out of time for its faults after `burst finalize`.

| Promise | Checks | Result |
| --- | --- | --- |
| 1. No accepted ID is lost, or gets 429 or 404; a refused request never runs | 18,593 IDs | Held |
| 1. A refusal has a retry-after, and a 503 the ID | 1,230 | Held, after finding 1 |
| 1. A decision takes 50 ms | 11,994 | **Broken** in 3 by the gateway's own figure, the worst 75 ms. At the client, which shared the saturated cores, 36% took longer. |
| 2. One result with the same bytes, and 422 for another event | 18,593 IDs | Held |
| 2. No other run proceeds after the saved one began | 13,924 | Held |
| 2. Only a host's fault causes a rerun, and no rolling restart does | 114 | Held |
| 3. A result has its version's memory | 25,118 | Held. This check corrupts no chunk, which `burst verify` does. |
| 3. A name, alias or version runs what it routes to, also from the queue or a call | 16,391 | Held |
| 4. Origin reads stay under 3x | 268 | Held: at most 1.00x |
| 5. p99 start in a burst, and the brief's scale | | **Not checked** |
| No order is both released and mailed; a step has one key and is not repeated; answers are the callees' saved results | 1,217 orders, of which 352 compensated and 115 ran again | Held |
| Nothing starts before its delay, or in a pause | 2,146 and 572 | Held |
| A cancelled invocation never runs, and `--queued` ends all that waited | 915 and 292 | Held |
| A schedule has one invocation for each due time | 942 | Held |
| `--max-concurrency`, and the order under a cap of 1 without a fault | 3,168 and 66 | Held |
| A canary gets its share | 26 of an expected 29 | Held. Without faults, at c00545d5: 898 of 3,000 at 30%. |
| Payloads above 256 KiB are intact | 729 | Held |
| Without the catalog nothing is refused or rerun, and invocations finish | 1,247 submits | Held, after finding 2. One was refused as the stores failed. |
| A change's first answer is final, and a revoked token is refused | 83 and 1,176 | Held |
| A failed invocation keeps its event and has one replay | 71 | Held |
| A backup has every earlier ID and result | 2,711 | Held |
| A rolling upgrade and its rollback lose nothing | 9,982 IDs | Held |
| The cluster is fully replicated again, and no node exits | 67 | Held, within 9 s |
| The next fault is safe once the status is fully replicated | | **Not assured** for a large, damaged database: finding 5 |
| Expiry of results, overload and fairness, S3, images, isolation, random values | | **Not checked** |

### Findings

| | Finding | Outcome |
| --- | --- | --- |
| 1 | A 503 for a scoped token lacked `Burst-Invocation-Id`. The administrator's token passed. | Fixed and retested |
| 2 | When the catalog's majority was cut off with its leader, the healing ended every host's epoch (2 of 2 runs). Killing the same stores passed. | [Fixed](work-without-the-catalog.md), and retested with 0, 1 and 4 of 6 hosts on its side and with a dead host |
| 3 | Provisional failures used attempts, so four of them and two host faults saved `Platform.AttemptsExhausted`. | The check first loosened the verifier's rule, which was wrong and was undone. [Fixed](one-rerun-rule.md): the same case now survives five host faults. |
| 4 | A comparison of replicas took a queue's account that had changed back for a record that the other lacked, so a deficient replica was kept (2 of 3 runs). | [Fixed](bugs/record-that-changed-back.md). Every such fault has recovered since. |
| 5 | A store above 64 MiB finds a flipped bit after the status is fully replicated, and exits. `burst verify` calls that a crash. | **Open.** Restarting the store once, if it exited before the recovery, missed the exit in 2 of 3 runs. Waiting for its verification too missed one of three faults. Neither change was kept. |

### Runs of the check

| Commit | Scenario | Faults and restarts | IDs | Result |
| --- | --- | --- | --- | --- |
| ebdd70f1 | Three combined nodes | 3 | 1,214 | Finding 1; 429s for lack of CPU. Three 422s were the client's error: it changed its token between tries. |
| ebdd70f1 | Catalog | 9 | 3,979 | Finding 1 |
| 0b67a01f | All four | 88 | 30,091 | Findings 1 and 2. The machine stalled for 30 s in one, with 27 reruns, 10 late decisions and a deploy that outlasted the load. Under 90% were accepted in three faults. Reruns of diverging orders were the checker's error. |
| 98d49d41 | Finding 2 and its control | 2 | | 6 of 6 hosts lost their epochs, and none in the control |
| f155bc9b | Partitions of the catalog | 7 | 2,120 | Passed, but for one request that timed out on a paused host |
| e871573a | Second faults, replaced stores and a backup, with 12 slots a host | 8 | 2,912 | 429s for lack of slots in two faults. The 401s after the restore were the client's error. |
| 2a11fe67 | All four | 72 | 20,339 | 3 of 1,134 refused without the catalog, and 14% in a zone's pause, for late commits. Finding 1 in the earlier release's gateway. |
| a75fbab4 | All four | 67 | 18,593 | 3 late decisions |

### Runs of `burst verify`

The runs with zones have 50 invocations a second, power losses, and damaged payloads or full disks. The last three default runs had their data on tmpfs.

| Commit | Run | Faults | IDs | Result |
| --- | --- | --- | --- | --- |
| ebdd70f1 | Default | 11 of 87 | 115,411 | Interrupted after 8 minutes as too slow |
| 98d49d41 | Default | 2 of 87 | 11,273 | **Failed** at a load average of 500: a deploy timed out, 284 late decisions, 34 reruns |
| 01c9007e | Default | 4 of 87 | | Interrupted: it saturates six cores, and a build takes 30 s |
| 01c9007e | 6 stores, 3 zones | 20 | 21,034 | **Failed** only for 54 late decisions |
| e871573a | 9 stores, 3 zones | 18 | 20,824 | **Failed**: finding 3 in three orders, and 470 late decisions |
| 55306224 | Default, all cores | 41 of 87 | 258,272 | **Failed**: finding 4. No decision was late. |
| 55306224 | `drop-results-and-wipe`, twice | 3 and 5 | | Interrupted. The second, a debug build, was stuck and named the record of finding 4. |
| c00545d5 | The same | 5 of 8 | | Interrupted as too slow; four had recovered |
| a38c0b75 | Default, all cores | 59 of 87 | 271,669 | **Failed**: finding 5, and 11 late decisions |
| a75fbab4 | Default, all cores | 6 of 87 | | Interrupted, to try the first change for finding 5 |
| a75fbab4 | `flip-table` with about 180 MB of results, three times | 1, 1 and 3 | | **Failed**: finding 5, with the two changes above |
| a75fbab4 | Default, all cores, with the first change for finding 5 in the verifier | 87, of which 2 were skipped | 741,647 | **Failed** only for 135 late decisions, in 28 minutes. The change restarted a store at fault 53, where the unchanged verifier would have stopped. |
| a75fbab4 | 9 stores, 3 zones, with the earlier seed | 18 | 17,752 | **Failed** only for 232 late decisions |
| a75fbab4 | 6 stores, 3 zones, with the earlier seed | 20 | 19,582 | **Failed** only for 40 late decisions |

## Sixth check: f321645 to 6952610

It followed the changes to state transfer, gateway admission, the result quota, change IDs, failed builders and suspension.

### Method

It kept the client, witness and rules of the fifth check, and added these. The additions were not tested with planted bugs.

| Promise | Scenario and rule |
| --- | --- |
| Changes are ordered and final | Two tokens roll back out of order, time out and repeat old changes. A superseded one gets 409, a repeat its first status, and the next invocation runs the version of the highest ID. |
| A build moves | Deploys run back to back, and half of the Python ones initialize for 2 s. None fails for one fault of a host. |
| An upgrade loses nothing | The cluster starts as 2f3ee6b, with its command line, and all nodes stop with invocations unfinished. Faults hit the old snapshots before they are redeployed. |
| The quota stops the largest function | One function returns 400 kB against a quota of 300 MB. Accepted invocations finish. |
| Refusals from headers are final | 3,500 IDs a second go to gateways with `GOMAXPROCS=1`. |
| Suspension is not the handler's time | A handler of 1.5 s with a timeout of 4 s never times out. |

New local faults: a pause or kill of all stores, and three kills of a wiped store while it fetches states. On separate machines (eight
two-core EPYC virtual machines and a four-core client): nine power losses (one node, all stores, all nodes), five partitions, a wipe and a slow disk.

### Runs

Local runs shared a 32-core EPYC virtual machine with a load average of 25 to 300, so their timing was ignored.

| Commit | Cluster and load | Faults | IDs | Results | Reruns |
| --- | --- | --- | --- | --- | --- |
| f321645 | Local; all faults | 38 | 32,720 | 24,304 | 371 |
| f321645 | Local, combined roles; store recovery | 22 | 5,160 | 4,132 | 47 |
| f321645 | Local; upgrade | 11 | 2,384 | 2,231 | 25 |
| f321645 | Local; full quota | 7 | 2,182 | 1,811 | 2 |
| f45baba | Local; overload | 6 | 99,852 | 5,878 | 0 |
| f45baba | Local; faults of builders | 34 | 9,307 | 8,804 | 35 |
| 3b0a36a | Local; 40 MiB of state, `--no-preseed` | 22 | 7,913 | 6,633 | 49 |
| e31eb34 | Local; all faults | 41 | 41,696 | 31,158 | 400 |
| e31eb34 | Local, combined roles; upgrade and store recovery | 16 | 8,054 | 6,744 | 100 |
| e31eb34 | Local; full quota | 7 | 3,873 | 2,394 | 6 |
| e31eb34 | Local; overload | 6 | 133,214 | 6,620 | 0 |
| e31eb34 | Local; 40 MiB of state, `--no-preseed` | 22 | 5,237 | 4,855 | 21 |
| e31eb34 | Local, with the race detector, which found nothing | 17 | 7,238 | 4,150 | 49 |
| e31eb34 | Separate machines; upgrade, and a flood beyond the slots | 16 | 43,262 | 27,110 | 193 |
| 6952610, the last fix | Local | 9 | 5,574 | 4,853 | 47 |
| Total | | 274 | 407,666 | 141,677 | 1,345 |

No result was lost, wrong or completed twice. That includes 80 invocations that were unfinished at an upgrade. Origin reads reached 1.27x.
The 13 cluster reproductions of earlier faults pass at 3b0a36a. Five runs broke a rule, and none was repeated on its commit:

| Run | Rule | Cause |
| --- | --- | --- |
| Faults of builders | One deploy got 409. | The check had started a second deploy of that function. The answer was right. |
| 40 MiB at 3b0a36a | The stores were not fully replicated within 60 s. | They held elections continuously at a load average of 300, at a lower priority than the machine's other load. They recovered. |
| 40 MiB at e31eb34 | The probe for leaked slots filled 43 of 60, and 1 of a cap of 3. | Nearly all of its refusals were 503, at a load average above 200, so it shows nothing. The other probes found no leak. |
| Race detector | Seven deploys exceeded the client's 120 s. | Probably the detector and the load. An earlier attempt ended for that reason before its first fault. |
| Separate machines | Four URL requests ran after an error page, and four retries got 422. | 2f3ee6b sent the error pages, before the upgrade. The retries crossed the upgrade, as the changelog allows. |

On separate machines, 126 of 29,482 submits without a wait took over 50 ms at the client, faults included, and the p99 was 40 ms.
In the local overload at e31eb34, 11 of 35 requests for a known ID got no result at first.

**Every `burst verify` failed its 50 ms rule**, and kept its other 16:

| Commit | Machine | Faults | Invocations | Late decisions | Longest |
| --- | --- | --- | --- | --- | --- |
| 3b0a36a | Shared; default settings | 68 | 481,713 | 342 in 1.46 million requests | 306 ms |
| e31eb34 | Shared; default settings | 68 | 443,902 | 167 in 1.36 million | 346 ms |
| e31eb34 | Eight cores of its own, 97% busy; the seven kinds of fault that were late above | 12 | 94,640 | 1 in 284,607 | 59 ms, 22 of them in the gateway |

No run had an idle machine, so the 50 ms promise is not shown. Promise 5 was not checked.

### Findings

| Finding | Outcome |
| --- | --- |
| A deploy ended with 400 and a traceback of the function when its builder's data directory was deleted during initialization. | Fixed by 7180687; confirmed |
| Just after a restart of all nodes, a deploy gets 503 because no host has registered. | Open; the manual allows a 503 |

A gateway with a full or deleted data directory answers a deploy with 503, and the command line succeeds through the next one.

### Review of changed tests

| Change | Verdict |
| --- | --- |
| `TestOneSmallDiskRefusesNewWorkUntilResultsExpire` | **Weaker** on a slow machine: expiry must free half of the retained results, not of the accepted ones. One retained result was enough; after the review it needs a quarter of them. |
| `TestConnectionsThatClosedWhileACopyDidNotRunAreNotReused` | Passed if the copy never kept a connection. After the review it counts only rounds in which it did. |
| `TestBrokenHostTakesItselfOutAndCostsNoAttempt` retries a refusal | The same assertions. It can now pass without a run on the broken host. |
| `TestSnapshotsSucceedWhileSuspensionsComeAndGo` | Unchanged, but a suspension no longer stops an initialization, so it tests little. |
| `TestUpgradeByRestartUnderLoadLosesNothing` | Had lost unfinished invocations of the release's bootstraps. Restored, and stricter: it has a witness and deploys. |
| `TestRecordCacheBehavesLikeAMap` | Had lost scans of unsaved writes, which `TestScanSeesWritesThatAreOnlyInTheCache` now covers. |
| `TestStartsLeaveACopyWhoseRunsWaitForPages` | Had lost a case with its mechanism. Both were restored. |
| The verifier excuses a gateway that a store's fault has paused | Only for that pause, as for any other paused gateway. |
| `TestClusterRestartsFromBackup` flips a bit that changes the content; the `epoll_wait` test times only the call | As strict |
| The replication simulation, the catalog, admission and suspension tests | As strict, with the same seeds. The test of spare logs went with its mechanism. |

## Fifth check: 281a9d4 to db0cce7

It followed the rewrite of the invocation path, and is the first on separate machines.

### Method

An open-loop client sent 15 to 50 scenarios a second to random gateways, over HTTP/1.1 and HTTP/2. Beside it ran a flood of up to
3,000 new IDs a second that ignored `Retry-After`, and a deploy about every 6 s. Eight Python and Node.js functions with 4 MiB of
state reported each run's start, failure and end to a witness. Afterwards the client read every ID, and filled the fleet and a cap
to find leaked slots. Events and results had up to 3 MB.

| Promise | Scenario and rule |
| --- | --- |
| Acceptance is durable | Every ID that got 200 or 202, or that ran, has a result, and never again gets 404 or 429. |
| A refusal is final | An event that got only 429 or 422 never runs, nor does a truncated upload. A refusal has `Retry-After`. |
| One result | The client recomputes each answer. All APIs return the same bytes, and no 202 or run follows them. Two events race for one ID. |
| Reruns | Only a host's fault causes one (local runs only). Only planned errors are saved. |
| Versions | No request that follows an acknowledged deploy runs older code. `--no-reuse` gets a fresh sandbox (from 7304ac4). |
| Function URLs | A request that got an error page within 30 s never runs. Two users race for one key, and only one gets a response. |
| Calls | A caller makes identical, named and `Event` calls in a random order. Each has one callee ID, and gets its saved result. |
| Retries and replay | An `Event` fails only after three runs, with the delays between them. Its event reads back, and two concurrent replays are one. |
| Caps and reservations | A cap of 3 holds. A function within its reservation gets no 429 outside faults (local runs only). |
| Origin | Reads stay under 3x. They reached 1.35x. |

A local cluster had a proxy before each node, which reset or stalled its connections. The other local faults were kill, SIGTERM,
pause and isolation; wipes and old disks of stores and hosts; a host's deleted directory; drains; and a kill or pause of all nodes. In two
more, one store lagged when all were killed, and another returned first with an old or empty disk. On separate machines they were
power loss of one machine, of all stores and of all nodes; four partitions (a minority, one-way, a host from the stores, two stores);
a pause, a wipe, an old disk, a deleted directory and a slow disk.

To test the checker, one build had four planted bugs: random call IDs, 429 for an unknown outcome, no comparison of events, and one
retry too few. Each broke its rule.

### Runs

Local runs shared a 32-core EPYC virtual machine with a load average of 20 to 320, so their timing was ignored. The separate machines were
eight two-core EPYC virtual machines, and a four-core one for the client.

| Commit | Cluster and load | Faults | IDs | Results | Reruns |
| --- | --- | --- | --- | --- | --- |
| 281a9d4 | Local; separate roles, then combined ones with a flood | 64 | 35,174 | 17,833 | 156 |
| 70231cf | Local; 2,500 IDs a second, then 160 MB a second | 0 | 41,521 | 5,204 | 0 |
| 70231cf | Local, with the race detector, which found nothing | 35 | 7,562 | 6,761 | 30 |
| 0cbbc52 | Local; all faults, then store recovery and resets | 48 | 32,133 | 19,706 | 286 |
| 29f56c7 | Local, combined roles | 37 | 63,996 | 19,397 | 278 |
| 29f56c7 | Separate machines | 10 | 24,298 | 22,725 | 77 |
| 7304ac4 | Local | 38 | 33,876 | 18,094 | 231 |
| 7304ac4 | Separate machines, 3,000 IDs a second on 72 slots | 0 | 54,653 | 3,721 | 0 |
| ead6898 | Local | 38 | 39,235 | 13,667 | 180 |
| ead6898 | Separate machines | 14 | 45,801 | 31,926 | 125 |
| b7d4dc3, the last fix | Separate machines; four power losses of all stores, and a wipe | 5 | 11,514 | 10,896 | 0 |
| db0cce7, the same program | Local, combined roles | 37 | 21,240 | 12,292 | 162 |
| Total | | 326 | 411,003 | 182,222 | 1,525 |

No result was lost, wrong or completed twice. Two things needed an explanation:

- The local run at ead6898 failed the rule on reruns for 3 IDs. All connections were being reset at a load average near 300, and a live
  host's lease expired. The one ID that was traced had ended its first run before the rerun began.
- On separate machines at ead6898, a store found an empty table after a power loss, and rebuilt itself. Its directory was a copy that the
  check had made without `fsync`, the probable cause. The run at b7d4dc3 made no copy, and its 12 power losses of a store damaged nothing.

On separate machines, 0.1% to 6% of the submits without a wait took over 50 ms at the client, and 1.1% in the overload. That includes
reading saved results, on connections that also carried megabytes, so it neither shows nor refutes the 50 ms promise. In that overload
all 117 requests for a known ID got their result. In the local one, 13 of 86 got 503.

A default `burst verify` at 7304ac4 ran 68 faults and 665,948 invocations in 31 minutes. **It failed its 50 ms rule** 341 times in
2.05 million requests, with 155 ms at worst, on the loaded machine. Every other rule held. A default run at ead6898 was stopped unchecked after
13 faults to free the machine, as was one run of the check. At db0cce7, five store recovery faults with combined roles and 10,213
invocations broke only that rule: 14 times, with 554 ms at worst. That was during `store:drop-results-and-wipe`, which pauses a third
node and with it a gateway, so the verifier probably lacks an exemption. No default run finished on the last fix.

### Findings

Reading the code suggested the first two. No random fault had shown them.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | **A completed ID could get 404 or 429.** A submit under a generated ID skipped the lookup. If it arrived after a retry had completed, and was refused, so was every request that had joined it. Shown in the coordinator's simulation. | Fixed by a3e5a88 |
| 2 | **Callers deadlocked on slots.** When they filled the fleet, a chain of four functions saved `Sandbox.Timeout` for 32 of 32 accepted invocations. With 12 calling functions, a chain of three did for 39 of 39. | Fixed by 357819e; confirmed. Longer chains need a larger cell. |
| 3 | A function URL could answer 503 at once to the retry of a keyed request that had run: 3 of 458 such retries, from a busy store or a starting gateway. | Fixed by 29f56c7; not seen again |
| 4 | A deploy fails with 503 when its connection to the building host is reset, or just after a restart of all nodes. It has to be repeated by hand. | Open; the manual allows a 503 |

The reproductions of the faults of 2f3ee6b all pass at ead6898: nine scripts on clusters, and six functions. Two needed a change. One
deletes `raft.corrupt`, which the store now does first. One upgrades node by node, which the new protocol refuses, so it ran unchanged against
1d5f7dd, and with a restart of the whole cluster from both releases.

### Review of changed tests

The changed assertions of the end-to-end, upgrade, corpus, store, gateway submit and simulation tests were read. The rewritten unit tests of
scheduling policy, residency and the chunk cache were compared by name only.

| Change | Verdict |
| --- | --- |
| A restart of the whole cluster replaces the rolling upgrade | As strict on stored data, and it now covers two releases. It checks every acknowledged ID, but has no witness, and no deploy during the upgrade. Returning a store to the release is no longer tested. |
| `TestFunctionURLUnderLoadAndFailure` varies `X-Retry-Count`, not `X-Try` | As strict. Other headers now get 422, which is tested. |
| `TestDeployNamesNativeEntropyCallSites` | Stricter: `rand` must be renewed, and another test has the call site's name. |
| The coordinator's simulation | Stricter, with the same seeds and fault rates. It missed finding 1 until a3e5a88. |
| `TestInvocationsFinishWhileStoresAndHostCannotReachEachOther` | Had lost a case and doubled its timeout. Restored, with two more cases. |
| `TestSubmit` | Had allowed 17.5 ms beyond each deadline. Exact again. |
| The large-result tests of the coordinator | They went with their mechanism. A commit across a failover is tested with real stores; that queued results refuse only their own function is not. |
| `TestSlowCommitsOverlapPlacement` | **Weaker**: a 20 ms scheduler with 32 ms commits no longer has to meet 50 ms. That mechanism is gone. |
| The scheduler's simulation | An easier workload and two lost bounds were restored. **Weaker** in three places: the cold burst's limits doubled to 300 ms and 1 s with a slower model, demand reports may grow by half, and 90 of 100 hosts must fill within 600 ms, not all. None is a fault test. |
| Store recovery, removal and restart tests | As strict. That a refusal is final is now tested in the catalog. |

## Fourth check: 12f636d to 02b5b8e

It followed the rewrites of delivery, residency, placement and sandbox supervision. An open-loop client sent 12 to 35 new IDs a
second over HTTP/1.1 to local clusters with 400 Mbit/s links, on a shared 32-core EPYC virtual machine. Python, Node.js and Go
functions walked a graph of 150,000 objects (snapshots of 67 to 184 MB), and reported each run to a witness. The client recomputed every
answer; 2.5% had 20 kB to 5.5 MB. About half of the IDs used a scoped token or a function URL. Nearly every fault came during or just after a
deploy, and some waited until a page installer ran on their host.

Faults were `kill`, `pause` and `isolate` of every role; `stop`, `wipe` and `corrupt` of hosts and stores; a kill of every node; a kill or
stop of an installer; a drain, `drop-caches`, and a deletion or redeploy in mid-fill.

| Cluster | Commit | Load average | Faults | Deploys | IDs | Completed | Reruns | Decisions | Late at the client | Origin reads, at most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 hosts | 12f636d | 20 to 60 | 38 | 41 | 8,900 | 8,474 | 42 | 13,820 | 2, up to 60 ms | 1.09x |
| 6 hosts, 96 MB caches | 12f636d | 20 to 60 | 33 | 37 | 4,529 | 4,322 | 16 | 7,110 | 0 | 1.00x |
| 3 hosts, wiped in turn every 12 s | 12f636d | 20 to 60 | 13 | 3 | 2,371 | 2,289 | 26 | 3,761 | 0 | **4.95x** |
| 6 hosts whose 16 MB caches cannot hold the versions | 678edb8 | about 20 | 0 | 4 | 1,136 | 1,090 | 0 | 1,868 | 0 | **3.43x** |
| 4 hosts, host faults only | 678edb8 | about 20 | 25 | 29 | 3,252 | 3,133 | 47 | 5,148 | 0 | 1.00x |
| 5 hosts, combined roles, 48 MB caches | 678edb8 | not recorded | 30 | 32 | 8,396 | 7,983 | 42 | 12,895 | 1, 50 ms | 2.41x |
| 4 hosts, a running one's data directory deleted | 678edb8 | not recorded | 4 | 8 | 1,029 | 994 | 1 | 1,605 | 0 | 1.18x |
| 6 hosts | 02b5b8e | 65 to 145 | 26 | 30 | 6,614 | 6,304 | 29 | 10,759 | 7, up to 82 ms | 1.00x |
| 5 hosts, combined roles, 64 MB caches | 02b5b8e | about 150 | 16 | 20 | 4,696 | 4,477 | 25 | 7,791 | 16, up to 109 ms | 1.34x |
| 3 hosts, wiped in turn every 12 s | 02b5b8e | about 150 | 12 | 4 | 2,393 | 2,304 | 24 | 3,853 | 2, up to 86 ms | **3.93x** |
| Total | | | 197 | 208 | 43,316 | 41,370 | 252 | 68,610 | 28 | |

The runs labelled 678edb8 had its two fixes on a slightly earlier base. One more wipe run there is left out: the check deleted the
cluster's directory by mistake, after 2.4x in 12 wipes. The same mistake hit the run with host faults after its last read. The other IDs were never accepted.

| Promise | Result |
| --- | --- |
| Nothing accepted is lost; a 429 never runs; one result and one completed run; 422 for another event | Held |
| Right answers, no function error, no replaced or deleted version after an acknowledgement, `--no-reuse`, distinct random draws | Held |
| Only a host's fault causes a rerun | Held. Reruns entered their handler 0.07 to 0.46 s after the kill command began (0.9 s at a load of 150), and 2.3 to 2.9 s after a silent fault. |
| A decision in 50 ms | Held by the gateway's figure. **Late** at the client 28 times, 25 of them on the overloaded machine. |
| Origin reads under 3x | **Broken** in findings 23 and 26 |
| A revoked token, or another function's, runs nothing | Held |
| `burst invocations` has every accepted ID once, in order, and no refused one | Held in 411 listings |
| A thread and a daemon are frozen between invocations | Held in 67 sandboxes, to within 1 s |
| No process outlives its host; no healthy store is rebuilt | Held |
| No handler runs at deploy | **Broken** in 2 of 12 programs (finding 25) |
| p99 start under 300 ms | **Not checked** |

A default `burst verify` at 02b5b8e (seed 116528922; 64 faults, 451,375 invocations, 231 reruns, origin at most 0.99x) **failed** one of
its 17 rules: 55 decisions took over 50 ms, the longest 127 ms. In the three that it printed, the gateway counted under 36 ms. The load average was 65 to 160,
which is the likely cause. The run was not repeated.

| | Finding | Outcome |
| --- | --- | --- |
| 23 | Hosts that are wiped in turn raise origin reads without bound. The budget started again after 30 s without a search. | **Partly fixed**: a third read now needs a failed search. The rest is probably real loss, because a wiped owner fetches its share only on demand, which leaves a filled host with the only copy. That was not established. |
| 24 | A host that got SIGTERM during a remote fault took 15 s to exit. | Fixed; not seen in 13 further stops |
| 25 | A Go program that links `lambda.Start` but polls with its own loop ran its handler 24 times at deploy, with egress. | Fixed by 02b5b8e |
| 26 | Caches smaller than the live versions pass 3x. `burst status` named the cause within 10 s. | A documented limit |
| 27 | A host whose data directory is deleted while it runs fails its starts, which move to other hosts, and the state stays healthy. | Open |
| 28 | After a kill of every node, at a load of 150 and with 64 MB caches, some handlers stalled for about 10 s. | Open; cause unknown |

| Changed test | Verdict |
| --- | --- |
| `TestSimulatedBroadcastIsNearTheBound` | **Weaker**: 400 hosts for 2,000, 5 KiB chunks for 64, 128 neighbours for 48. The old workload gives 3.47x against its limit of 1.5x, and is back as a second test at that ratio; see chunk-owners.md. |
| `TestEvictedChunkIsReadAgainOnceWithoutASearch` | **Weaker**: its successor allowed a third read without a search (finding 23). That is required again. |
| `TestRemovingAHostMovesFewRoots` | Stricter at 64 hosts (12.5% of the stripes for 19%). Its bound says nothing for 8 hosts or fewer. |
| `TestManyRetriesGetALargeResultOnACappedLink`, `TestOldChunkOfASilentHolderIsReadAgainOnce` | Stricter |
| Herding, dying peers, partitions, cache, exchange, image file system, sandbox, catalog, dashboard | As strict. One overview assertion accepts any measured share above zero, or an unmeasured one, where it required a cached version. |
| The learner, the fill's pause, affinity's load cap, hints and preseeding | Deleted with their mechanisms, whose successors have new tests. Placement now fills a resident host where a test required spreading. |

Not checked: overload, HTTP/2, the Lambda API, path faults, damaged store files beyond `burst verify`, and more than one cell.

## What was promised, and the result of the third check

This is the result of the third check, at 2e3fcbb. One more fix followed, 3712904, and node and path faults were repeated
with it at 29be71b. The row on a host's failure is from the second check.

| Promise | Rule applied to the record | Result |
| --- | --- | --- |
| 1. Nothing accepted is lost | Every ID that got 200 or 202, or reached the witness, has a result at the end. | Held |
| 1. A 429 never runs | An ID with only 429s never reaches the witness. No 429 or 404 follows an acceptance. | Held |
| 1. A decision in 50 ms, under faults | Time at the client, unless that gateway is paused | Held in the gateway. **Broken** at the client in 5 of 200,079 decisions, the worst 84 ms, each just after its gateway resumed from a pause (finding 22). |
| 1. A decision in 50 ms, under overload | The same, and the gateway's own figure | Held in the gateway. **Broken** at the client with 1 MB events: 470 of 49,969 decisions in all overloads with large payloads, the worst 148 ms (finding 16). |
| 2. One result | Every 200 of an ID has the same bytes, host and attempt. No 202 follows it. Another event gets 422. | Held |
| 2. One completed run | No more runs than `Burst-Attempt`, and no other run reports after the saved one began. | Held |
| 2. Only a host fault reruns | Every second run overlaps a fault of a host. | Held. Before 3712904, a host without a path to any store lost its lease if its scheduler also paused (finding 21). |
| 2. A host's failure is no function error | Memory kills and pauses of a host during a run | Held since findings 13 and 15 were fixed, for pauses from 150 ms |
| 3. Verified state | The checker recomputes each answer. None is a function error. | Held |
| 3. A deploy replaces the version | No ID first sent after a deploy's or rollback's acknowledgement runs an earlier version. | Held |
| 4. Origin reads under 3x | `origin_read_bytes` of each retained version | Held: at most 2.81x |
| 5. p99 start under 300 ms | Needs the full benchmark. | **Not checked** |
| One function cannot starve another | Acceptances of a second function during an overload | Held when slots run out, and when the stores' links do (97.5% or more accepted). **Partly broken** when the CPU does: 47 to 66% (finding 17). |
| `--slots`, `--max-concurrency`, `--no-reuse` | Overlap of saved runs at the witness; a counter in each handler | Held |
| Copies draw different random numbers | Each run reports a draw from its language's default generator. | No repeat |
| Statuses, headers, error format | Checked on every response to an invocation | Held |

## Third check: 2e3fcbb and 29be71b

The method and the machine are those of the second check. No more than two clusters ran at once, and each overload with
large payloads ran alone. One thing was added: in the node faults, 2% of the Python and Node.js invocations returned a result
of 20 kB to 1 MB, which the client compared byte for byte. No run was repeated or left out.

| Cluster | Commit | Faults | IDs | Completed | Reruns | Deploys, rollbacks | Decisions | Late | Longest late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 2e3fcbb | 60 | 36,582 | 35,589 | 224 | 35 | 49,709 | 2 | 84 ms |
| B | 2e3fcbb | 60 | 22,923 | 20,108 | 168 | 33 | 39,246 | 1 | 59 ms |
| A host cut off from all stores for 16 s | 2e3fcbb | 8 | 14,583 | 14,501 | 0 | 19 | 19,475 | 0 | |
| Both schedulers paused for 1 s, three times during such a cut | 2e3fcbb | 6 | 9,351 | 9,278 | **20** | 15 | 12,476 | 0 | |
| A | 29be71b | 60 | 38,237 | 37,100 | 198 | 37 | 51,743 | 2 | 54 ms |
| A host cut off from all stores (6) or both schedulers (2) | 29be71b | 8 | 14,290 | 14,230 | 0 | 18 | 18,767 | 0 | |
| Both schedulers paused for 1 s, always during a cut | 29be71b | 4 | 6,441 | 6,407 | 0 | 11 | 8,663 | 0 | |
| Total | | 206 | 142,407 | 137,213 | 610 | 168 | 200,079 | 5 | 84 ms |

Nothing accepted was lost, no answer was wrong, no known ID got a 429, and no ID with only 429s ran. Every rerun in A and B
overlaps a host's fault. Two deploys failed while every node was down. The 1,641 decisions that overlapped a pause of their
own gateway were left out.

The 20 reruns reproduce finding 21. At 2e3fcbb the pause ended the host's lease in three cuts of three, and never without a
cut. At 29be71b it ended none in four. During a cut, results were at most 3 s late.

### Overload with large payloads

These runs are at 2e3fcbb, with four hosts and 1 Gbit/s links. The figures in parentheses are from the second check.

| Load a second | Slots | Accepted | Second function accepted | Late at the client | Late in the gateway |
| --- | --- | --- | --- | --- | --- |
| 60 events of 1 MB | 1,024 | 1,093 of 1,201 (1,143 of 1,148) | 392 of 396 (383) | 1 (2) | 0 |
| 100 events of 1 MB | 1,024 | 1,246 of 2,042 (1,448 of 1,887) | 391 of 397 (275) | 7 (146) | 0 |
| 150 events of 1 MB | 400 | 1,883 of 4,440 (104 of 4,494) | 595 of 595 (17) | 50 (1,694) | 0 |
| 400 events of 1 MB, 5 gateways | 1,024 | 1,260 of 8,049 (5 of 8,009) | 396 of 397 (0) | 147 (2,219) | 0 |
| 600 events of 250 kB | 1,024 | 4,975 of 11,766 (111 of 11,935) | 398 of 398 (32) | 0 (537) | 0 |
| 150 events of 1 MB, 12 kills and pauses of stores | 400 | 3,313 of 11,064 | 1,450 of 1,466 | 265 | 0 |
| 150 results of 1 MB, 9 faults of stores and hosts | 400 | 1,932 of 5,304 | 666 of 683 | 0 | 0 |

- The excess now gets 429. The cost is in the first two rows, where fewer large events are accepted than before.
- In the last two rows the client also submitted 1,211 IDs again. None that had been accepted or had run got a 429. The last
  row had 54 reruns, each during a host's fault.
- After each overload the client sent 20 events each of 20 kB, 250 kB, 1 MB and 6 MB, one at a time. All 560 were accepted at
  the first try and completed. The smallest would be refused by a store that had leaked 750 kB for that function.
- Of the 470 late decisions, 425 used HTTP/2 and 419 were 429s. No 429 took more than 35 ms by the gateway's own figure, and
  the client did not stall. The likely cause is the queue on the gateway's capped link; that was not established.
- Without faults, memory stayed level, at most 520 MB in a store.

### Findings

| | Finding and reproduction | Outcome |
| --- | --- | --- |
| 22 | Pause a gateway for 6 s under load. A request sent in the first 40 ms after it resumes can be decided after 54 to 84 ms, of which the gateway counts at most 36 ms. All five used HTTP/2, and two overlap a stall of the client. The likely cause is the requests that queued during the pause. | Open |

### Review of the code and of changed tests

Every change to a test from 8b85c50 to 29be71b was read. None is weaker, and no seed, workload size or time limit changed.

Reading the admission by bytes found no way to lose an invocation, refuse a known ID, run a refused one or leak budget. The
lookup precedes the reservation, a refusal precedes any proposal, and every end of an admission or of a term releases the
bytes once. Large results of all functions share one queue in a store, so one function's can delay another's; no run
measured that.

| Change | Verdict |
| --- | --- |
| 6f115a4: the start queue must refuse within 1 s | Stricter, and it restores the deadline that 7643121 dropped. The delays of the first 10 s are still not asserted. |
| a9d8992: the offer test and the simulation's checker | Stricter: they add the offered size and a leak check. Earlier simulations run without a budget, so their workloads are the same. |
| a692200: the test fleet takes each host's stores | As strict; the default is the same origin. |
| 33c3c20, a692200, eec9841, a9d8992: new tests | New cases only. That of eec9841 shows that an unreachable builder counts as declined, but not that a deploy then succeeds. |
| 3712904: a host returns to its relay | New. It requires two relayed renewals within a minute, but not that the lease stays valid; the runs above show that. |
| 2e3fcbb: the error of a stalled upload | Has no test; confirmed from outside. |

Not checked: everything that the second check left out; its separate runs, apart from findings 17 and 19; a gateway that
cannot reach its builder; large payloads without `--link-mbit` in overload; overloads with events up to 16 KiB that fill a
link; cluster B and the overloads at 29be71b.

## Second check: 8c53088 to eec9841

### Method

An open-loop Go client sent 80 to 300 new IDs a second over HTTP/1.1 and HTTP/2, to random gateways. It waited, retried,
submitted asynchronously, sent one ID three times at once, disconnected in mid-request, reused IDs with other events and
read old IDs. Events had up to 1 MB, and handlers ran for up to 7 s. After the last fault it read every ID again.

Four functions (Python, Node.js, Go, and Python with a cap of 3) hashed key-dependent pages of 16 MiB of state and of an
open file, and reported their start and end to a witness. About every 12 s one was deployed or rolled back, during the
faults too. Node faults came one at a time and lasted up to 6 s: `kill`, `pause` and `isolate` for every role; `wipe`,
`corrupt` and an older copy of the disk for hosts and stores; a kill of a paused host; a kill of every node. For path
faults each node had its own network namespace, and packets between chosen nodes were silently dropped, in one or both
directions, for 8 to 130 s.

Refusals and submits without `wait` were timed at the client, from the end of its write to the response's headers. An
accepted submit with `wait` has only `Burst-Accept-Latency-Ms`. An event above 256 KiB got 72 ns a byte more, except for
a 429. The 1,581 decisions that overlapped a pause of their own gateway were left out, as `docs/guarantees.md` allows.
Isolated and restarting gateways were included. Everything ran on one 32-core EPYC virtual machine.

| Cluster | Faults | IDs | Completed | Reruns | Deploys, rollbacks | Decisions | Late | Longest late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A: 4 hosts, 40 slots, 1 Gbit/s | 80 | 45,555 | 44,335 | 311 | 31 | 61,374 | 12 | 106 ms |
| B: 3 hosts, 8 slots, 5 stores, 3 gateways, 64 MB caches | 80 | 31,709 | 26,270 | 236 | 33 | 60,177 | 3 | 63 ms |
| G: 3 hosts, gateway kills only | 20 | 19,657 | 17,676 | 0 | 4 | 21,556 | 33 | 91 ms |
| 3 hosts in namespaces, path faults, three runs | 21 | 42,442 | 42,177 | 1 | 42 | 56,720 | 0 | |
| Total at 8c53088 | 201 | 139,363 | 130,458 | 548 | 110 | 199,827 | 48 | 106 ms |
| A at 8b85c50 | 60 | 36,651 | 35,671 | 215 | 29 | 48,601 | 3 | 70 ms |
| B at 8b85c50 | 60 | 24,482 | 20,541 | 185 | 29 | 46,263 | 1 | 51 ms |
| G at 8b85c50 | 20 | 29,085 | 25,656 | 0 | 4 | 30,920 | 0 | |
| Total at 8b85c50 | 140 | 90,218 | 81,868 | 400 | 62 | 125,784 | 4 | 70 ms |
| B at eec9841, overloaded machine | 40 | 14,696 | 12,335 | 124 | 19 | 28,079 | 24 | 130 ms |
| Path faults at eec9841, overloaded machine | 8 | 14,356 | 12,909 | 97 | 15 | 26,745 | 3,095 | 365 ms |
| Path faults at eec9841, a minute later | 3 | 5,675 | 5,649 | 0 | 9 | 7,487 | 0 | |

The other IDs were never accepted. A and B ran at the same time. Six deploys failed while every node was down, and one
hung (finding 18). All 48 late decisions at 8c53088 are finding 14. At 8b85c50 unrelated tests shared the machine, with a
load average of 150 at the end. Three of the four late decisions there overlap a stall of the client itself. The fourth, a
202 after 65 ms of which the gateway counted 5 ms, is unexplained.

Overloads had 1 Gbit/s links and handlers of 1 s, beside a second function with 20 small events a second. No request was
retried. Memory stayed level in each, at most 1.5 GB in a store, and every answer was right.

| Events a second | Slots | Accepted | Second function accepted | Late at the client | Late in the gateway |
| --- | --- | --- | --- | --- | --- |
| 240 of 250 kB | 24 | 633 of 7,201 | 590 of 595 | 0 | 0 |
| 100 of 1 MB | 10 | 248 of 2,969 | 559 of 594 | 14 | 0 |
| 200 of 1 MB | 24 | 797 of 8,019 | 780 of 793 | 922 | 0 |
| 60 of 1 MB | 1,024 | 1,143 of 1,148 | 383 of 396 | 2 | 0 |
| 100 of 1 MB | 1,024 | 1,448 of 1,887 | 275 of 397 | 146 | 0 |
| 150 of 1 MB | 400 | 104 of 4,494 | **17 of 593** | 1,694 | 0 |
| 400 of 1 MB, 5 gateways | 1,024 | 5 of 8,009 | **0 of 396** | 2,219 | 1 (a 429 after 99 ms) |
| 600 of 250 kB | 1,024 | 111 of 11,935 | **32 of 388** | 537 | 0 |

The client's time includes the queue on the gateway's capped link, which the promise does not cover. The longest was
221 ms. In the last row the client itself stalled for up to 64 ms.

The checker can fail. A build without chunk hash verification gave 320 wrong answers and 275 function errors in nine
`corrupt` faults. A build whose shards ignore every third generation gave 30 runs of a replaced version. That build also
lacked the ledger's fencing of superseded attempts, which six host faults did not expose.

These passed in separate runs:

- A cut between one store and one host: results at most 2.5 s late, and no rerun.
- After-restore hooks of a `provided` runtime that hang, take 6 s, exit, kill themselves or report an error: each ran
  once and gave the documented result. A hook that hangs at deploy fails it after 10 s. This closes finding 7.
- A memory kill of the function's process or of a subprocess, by a limit above the sandbox: one rerun, right answer.
- 260 concurrent deploys through one gateway: all acknowledged and right. The 193rd stalled upload gets 429.
- Chunks corrupted under a running store just after it verified them, then a deploy and a cold start with another store
  down: right answer. With a single store, such a deploy is acknowledged and its invocations end in
  `Platform.AttemptsExhausted` until a deploy a minute later. `docs/guarantees.md` states that minute.
- The single-machine commands of the README and of the operations, functions and API pages. `demo` missed its p99 overhead
  goal (104 ms).

Not checked: promise 5, real power loss, full disks, an S3 origin, cgroup v2, a memory shortage of the whole machine or
without cgroups, result expiry, the Lambda Invoke API, systemd, and the test commands in the docs.

### Findings

| | Finding and reproduction | Outcome |
| --- | --- | --- |
| 13 | **Wrong saved result.** With `--memory 256`, a subprocess exceeds the limit and the sandbox is reused. A later invocation allocates 160 MB under a parent limit of 100 MB. It is saved as `Runtime.ExitError`, "the limit is 256 MB", and is not rerun. | Fixed by c95471c; confirmed |
| 14 | A starting gateway accepts connections before it serves them, so its first 503s take up to 106 ms. Restart a gateway under 300 requests a second. | Fixed by 2c00732; none late in 20 restarts |
| 15 | **Wrong saved result.** A host pause of 0.4 s makes a handler of 0.7 s with `--timeout 1s` end in `Sandbox.Timeout`. Only the manual's page on hosts stated that pauses under 0.5 s count against the timeout. | Fixed by 1d10f1b for pauses from 150 ms, which `docs/guarantees.md` now states; confirmed |
| 16 | When large events fill the stores' links before the slots run out, nearly every request of every function gets 503, and hardly any gets 429. See the overload table. | Starvation fixed by a9d8992; confirmed in the third check. **Open:** with 1 MB events some decisions still reach the client late. |
| 17 | A cluster on 6 cores, offered 600 and 1,500 cold restores a second, limits starts late. Those accepted in the first 3 s had a p99 of 5.5 and 10.4 s, and later ones 250 and 322 ms. A second function had 40% and 9% accepted. | Partly fixed by 33c3c20. At 2e3fcbb, one run each: 66% and 47% of the second function accepted. `Burst-Start-Latency-Ms` had a p99 of 0.9 and 1.5 s in the first 3 s, and then 203 and 287 ms. The second function's reports reached the witness with a p99 of 5.7 and 4.7 s. |
| 18 | A host that reaches its peers and schedulers but no store delays a cold version's starts by 90 s, on healthy hosts too (two runs of two). A deploy that builds on it hangs until the path returns. | Fixed by a692200: 3 to 6 s, no rerun, and every deploy finished (two runs) |
| 19 | 32 stalled uploads block every deploy of their gateway; none timed out in 75 s. A deploy's 429 has no `Retry-After-Ms`, and takes 5 s if its body is stalled. | Partly fixed. 3425300 adds the header and a timeout of a minute, and since 2e3fcbb the error names that timeout; confirmed. **Open:** the timeout runs only during a build, and a deploy waits for one random host. On three hosts, 32 stalled uploads delayed a deploy by 121 s in one run, and by over 230 s in another. |
| 20 | `--advertise HOST:PORT` is accepted, and the cluster never forms. No message names the cause. | Fixed by c27eb20; confirmed |
| 21 | At eec9841 four of the checker's clusters shared the machine with other load, and the client itself stalled for up to 162 ms. Some decisions were late in the gateway too, one by its own figure after 164 ms. A host that was cut off from every store lost its lease twice, and 97 invocations ran again. No answer was wrong or lost. | Fixed by 3712904; confirmed. The overload only triggered it: after one failed relay call the host renewed directly, and never through its relay again. On a quiet machine the cuts gave no late decision. |

### Review of changed tests

Every removed or changed line of a test since ac18012 was read. No seed, workload size or time limit of a fault test changed.

| Change | Verdict |
| --- | --- |
| 7643121: a simulation replaces `TestStartQueueIsFullOnlyWhenItStandsOnASaturatedCPU` | Keeps its cases, and is stricter in the steady state. **Weaker at the onset**: the old test required refusals after 1 s of 100 ms starts. The new limit begins at 300 ms, and the simulation discards the delays of its first 10 s, where finding 17 lies. |
| 5281cf5: `TestSubmit` sleeps for the probe after its assertions | As strict, in virtual time; the timer that it expects fell to 35 ms |
| 984b980: the verifier times a 503 as the longer of the client's and the gateway's figure | As strict. It times 429s and acceptances only in the gateway, as before. |
| 2bbc4c7: the offer test is renamed for medium events | As strict; same size and assertions |
| 99191bd: the dispatch fixture reports results through the relay client | As strict in its assertions. The relay could hide a broken direct report there. |
| 7ca0e58, 2490663, 8c53088: cgroup and memory kill tests | Stricter; every earlier case remains |
| c585eda: `resizable_buffer.js` calls `resize` only if it exists | The same on Node.js 20, which CI uses. It checks no resizing on Node.js 18. |
| 61d5814, dca5f8d, 6c69d71, 60aca4a: an exact prewarm count, 502 and 504, the scheduling policy, `-count=1` | Stricter |
| c95471c, 1d10f1b, 33c3c20, a692200: memory kill causes, a short pause, new cases | Stricter; every earlier case remains |
| 3d0fef8, 439a2dd, b1bacbf, 6659219, 2b29a7b, 9538b88 | New cases, signatures and names; no assertion is weaker |

## First check: fd379af to ac18012

The first check did not time decisions during gateway and whole-cluster faults. Outside them, 30 of 25,694 were late, and
the worst took 98 ms. Origin reads reached 2.59x. Every other rule in the table above held, apart from the rows on memory
kills and on a second function, which it did not have.

### Method

An open-loop client sent 20 to 70 new IDs a second over HTTP/1.1 and HTTP/2, to random gateways. It waited, retried,
submitted asynchronously, sent one ID twice at once, disconnected in mid-request, reused IDs with other events and read
old IDs. Events had up to 1 MB, and handlers ran for up to 8 s. After the last fault it read every ID again.

Four functions (Python, Node.js, Go, and Python with a cap of 4) hashed key-dependent pages of up to 47 MiB of state and
of an open file. Some used a worker thread and a subprocess. Each reported its start and end to a witness. About every
5 s one of them was deployed or rolled back, during the faults too.

Faults came one at a time and lasted 0.1 to 12 s: `kill`, `pause` and `isolate` for every role; `wipe`, `corrupt` and an
older copy of the disk for hosts and replicated stores; a kill of every node; `down` and `up`; `drop-caches`.

| Commit | Cluster | Faults | IDs | Completed | Reruns | Deploys, rollbacks | Late decisions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fd379af | A: 4 hosts, 40 slots, 1 Gbit/s | 22 | 6,173 | 5,589 | 53 | 18 | 7 |
| fd379af | B: 3 hosts, 6 slots, 16 MB caches, 200 Mbit/s | 22 | 5,192 | 4,495 | 47 | 18 | 11 |
| fd379af | C: one node of each role | 17 | 1,917 | 1,638 | 41 | 9 | 0 |
| e6b1eea | 2 hosts, 60 slots | 20 | 15,911 | 6,270 | 88 | 19 | 7 |
| e6b1eea | 5 hosts, 5 stores, 3 gateways, 64 MB caches | 20 | 8,747 | 5,693 | 53 | 18 | 0 |
| ac847f3 | A | 22 | 5,393 | 4,945 | 45 | 18 | 0 |
| ac847f3 | B | 22 | 5,572 | 4,955 | 40 | 19 | 4 |
| ac847f3 | C | 17 | 2,141 | 1,768 | 47 | 12 | 1 |
| ac18012, after the last fix | A | 22 | 5,430 | 5,002 | 37 | 21 | 0 |
| ac18012, after the last fix | C | 17 | 2,297 | 1,843 | 50 | 17 | 0 |
| Total | | 201 | 58,773 | 42,198 | 501 | 169 | 30 |

The other IDs were never accepted. Finding 9 kept the two e6b1eea clusters down for 122 s and 40 s. Everything ran on one
shared 32-core EPYC virtual machine, with a load average above 100 at times, so the cause of the late decisions is not
established. A first attempt at the fd379af runs was stopped unchecked, after the driver misread `rollback --json`.

These passed in separate runs:

- About 130 cases of IDs, parameters, size limits, handler crashes and commands.
- 36 concurrent cold starts that each hash 100 MiB, while a host or a store fails: every hash right, origin at most 1.0x.
- All three stores wiped or corrupted in turn, then cold starts with one store down.
- Ten times capacity in 1 MB events for 20 s: memory stayed level, and a second function had 198 of 200 accepted.
  5 of 2,920 refusals took over 50 ms.
- A 1.1 GB package; zips with backslashes, links, a wrapping directory or no modes; threads, SQLite, hooks and dead
  connections in a snapshot; a boto3 retry after a read timeout; reads and connections outside the sandbox.
- The README's cluster commands, `demo`, small `verify` and `bench cold` runs, and the operations guide on loopback with
  a backup restored to new stores. `demo` (290 ms) and `bench cold` (334 ms) missed their p99 overhead goals.

Not checked: real power loss, one-way partitions, full disks, an S3 origin, mixed CPUs, result expiry, the systemd unit
and the test commands in the docs. The checker itself was not run against a deliberately broken build.

### Findings

No finding lost data or gave a wrong answer. Each fix was confirmed with the finding's reproduction.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | An event over 6 MiB got a connection reset instead of 413 from Python's HTTP clients, 10 times of 10. | Fixed |
| 2 | Gateways, schedulers and hosts lacked counters that every node should export. | Fixed |
| 3 | The Lambda API refused a valid bearer token. | Fixed |
| 4 | `rollback --json` printed an array. | Fixed |
| 5 | With the first gateway paused, every client command hung; `deploy` for over 3 minutes. | Fixed: 3 to 4.4 s |
| 6 | With the first gateway isolated, `deploy` took 31 s. | Fixed: 5.2 s |
| 7 | A blocked after-restore hook was rerun every 60 s as a platform failure, despite `--timeout 2s`. | Fixed for Python and Node.js: `Sandbox.Timeout` after 10 s (Python confirmed). Open for `provided`. |
| 8 | `cluster drop-caches` hung while a host was paused. | Fixed: it fails and names the host |
| 9 | Killing a paused host left its stopped child processes. Every later `cluster down` and `demo` on the machine then stalled and failed. | Fixed |
| 10 | The docs did not say that a function retains five versions. | Added to `docs/api.md` |
| 11 | Four rounds of `drop-caches` and one invocation took a version to 3.26x. | Documented limit of promise 4 |
| 12 | At ac18012 the README had a placeholder for its figures, and `docs/performance.md` did not exist. | Fixed after the check |

### Review of changed tests

| Change | Verdict |
| --- | --- |
| f20ab02: the eviction test waits for evictions in every round | Stricter |
| 275bbf8: each test store has its own loopback address | As strict |
| 95b4b74: the scheduler's fake host remembers settled reservations | As strict; no assertion changed |
| 73899b6: the corruption test has no `.blob` case | As strict; such files no longer exist |
| b97f0aa: a bearer token is accepted on the Lambda API | As strict; a wrong token and a missing permission are tested |
| c844181: the simulation's leader confirmation waits for apply | Matches the store's contract. The earlier model was never committed, so it could not be compared. |
| 408c228: CI uses AWS CLI 2.36.47 instead of 2.9.19 | The test is unchanged, but the client that failed it is no longer run. `docs/lambda.md` states that its retries run a function again. |
| beac405: the cached host in `TestIdleSandboxBeatsCachedWorkingSetWhichBeatsColdHost` also runs the version | **Weaker**: it no longer shows that a cached working set alone beats a cold host. Unchanged at ac18012; `TestCachedWorkingSetAloneBeatsColdHost` was added after the check. |

## Review of the fixes for damaged stores, ordered changes and faithful copies

The reviewer wrote none of those fixes. It read every changed assertion since 5f5ce0b, and used a cluster of three stores, two
gateways and two hosts through the command line and its own HTTP client. The machine had 32 cores and a load average of 25 to 65.
No load ran beside the faults, so this does not replace the check above.

### Changed tests

| Test | Verdict |
| --- | --- |
| Node.js error types, a rejection after the result, `Decimal` | The old values differ from AWS's clients. The old rejection case is kept with its right answer. |
| Replica counts with four and five stores | Still exact |
| Thread IDs, the leader thread, the state `t`, XSAVEC, the format version | Still exact, for the new design |
| Pauses, the host's lack of memory, the exit report, the benchmark's report, the verifier's 19 faults | The same limits and cases |
| Another function beside 200 readers of a large result | **Too weak**: it allowed 50% failures, and the fault had 11%. It now allows 5%, plus twice the failures of an idle cluster. Measured: 0 of 186. |

Run with the binary of 5f5ce0b, the tests of large retries, `aws-sdk-invocation-id`, slow clients, a small disk and Lambda's error
types all fail. The slow-client test fails there before it reaches its bound on memory.

Two replication tests had each timed out once under the race detector at a load average above 100. At 60, each passed three of
three runs, in 19 to 30 s. They copy 6 and 20 MiB commands, so the cause is probably the CPU. The timeouts were not reproduced.

### Cases tried

| Kind | Cases | Result |
| --- | --- | --- |
| Damaged store | 4 KiB of zeros in each log; a MANIFEST cut by a third; every log deleted; an orderly restart beside a dead store | None of 60 to 90 results changed |
| Late changes | A rollback repeated through two gateways; a late deletion and rollback; a rollback whose body stalls across a deploy | Applied once, or 409 |
| Retries | 16 of a 5.8 MB result; `aws-sdk-invocation-id` through two gateways | One result each |
| Results | The 11 known reproductions; nested `Decimal`; completion through an emitter, a map and `arguments` | Right. `cryptography` was conda-forge's build, which links OpenSSL dynamically. |
| Clocks | Three Python clocks, `threading.Timer`, an unreferenced timer, `AbortSignal.timeout`, an overdue interval | True, and each fired once |
| Finished code | A double-forked daemon that writes to a socket | No byte after the result; closed after the deletion |
| Kernel state | umask, limits, rounding mode, thread name, timer slack, pipe size and data, a pending signal, an unlinked file | Restored |
| Platform time | A cold scan of 300 MB with `--timeout 2s` | Three right answers |
| Random values | `tempfile`, `ssl`, `arc4random`, a thread's generator, `gauss`, key pairs, `mkdtemp`, `vm`, SQLite | See below |

### Findings

| Finding | State |
| --- | --- |
| A burst of large results filled a small disk for good, in two of two runs | Fixed; see result-space.md |
| A shutdown record was trusted during a change of the directory | Fixed; see store-recovery.md |
| `Math.random` repeated in `vm` contexts, even those that the handler created | Fixed |
| A Node.js plain value beside a stored context timed out | Fixed, unless the package also uses a `succeed`, `fail` or `done` method |
| A store did not start during an outage of its bucket | Fixed |
| Draining a host waited for unrelated problems | Fixed |
| Reads of `/dev/urandom`, direct `getrandom` calls, and Java's and .NET's generators were not named | Named, not renewed |
| SQLite's `randomblob` repeats once initialization has used it | Open. The deploy names only "a read of /dev/urandom". |
| Go's `NewPCG` with a clock seed, and pools in Node.js workers, repeat and are not named | Open; not tried again |
| One function can use all result space, and deploys are not refused for space | Open; not tried again |
