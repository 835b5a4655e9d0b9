# The earlier testers' scripts, run again

Independent testers (models) left a script for each bug that they found in 21284de, and for the faults that their studies found in 315b97f. Each starts its own nodes on loopback, and ends as passed, failed or
unable to test. They are not part of the project, and none was edited. A model that wrote none of the product ran them, on 5 to 11 cores of a shared 32-core AMD EPYC virtual machine at load averages of 50 to 790.

## At ebdd70f1

| Scripts | Passed at the first run |
| --- | --- |
| Bugs of 21284de | 144 of 163 |
| Calls: a callee's pause, a released seat, a restore, a timestamp in a payload | 3 of 4. The first could not set up within its 1.5 s, and passed at its second run. |
| Snapshots: a background download, a library's generator, a pool's connections | 3 of 3 |
| Egress: a cap's connections, leaked connections, a lost DNS packet, KMS refusals, `/tmp`, the CPU count | 6 of 6 |
| Failures: the catalog's outage, a second restart, a zone's outage, a zone's disks | 4 of 4. The longest outages were 0.7 s after the restart and 3.1 s for a zone. |
| Collection | A late S3 delete and a redeploy after a pass passed at the real grace of an hour, and at 90 s. The third passed as a copy (below), at 90 s only. |

The studies' model of the call journal, their prototypes and their script of further measurements have no verdict on the product, and were not run. These are the 19 others of the first row.

### Bugs of the product: 2

| Case | Outcome |
| --- | --- |
| An unreadable sector in a large store | [A crash loop](bugs/crash-loop-on-an-unreadable-block.md), caused by the fast restart. Fixed. |
| One function's memory surge beside another | [The other's run was killed and repeated](bugs/oom-victims.md#the-first-run-took-the-others-shares), in 6 of 16 runs. That cause is fixed, but the case still failed in 4 of 24 runs, all on a starved machine. |

### Stated limits: 4

| Case | Outcome |
| --- | --- |
| Seven rollbacks between versions that the caches cannot both keep | The origin sent 3.57x. The bound [applies anew after an eviction](../docs/guarantees.md). |
| Caches smaller than the current versions | 3.2 to 3.3x, for the same reason |
| A first store gets back both its disk and its `--stores` from before the cluster grew | The script's way to grow is now refused. In a copy that grows as the manual says, **that store answers 404 for 40 saved results, and a result that it acknowledges is lost** once it is emptied, as [the manual warns](../docs/operations.md). With its current `--stores` it waits, and nothing is lost. |
| A handler kills itself | It ran 11 times for 3 invocations at a load average of over 150, since an exit after waits for a CPU is [provisional](../docs/calls.md#reruns). The saved error was right. At a lower load it ran 3 times. |

### The cluster did not start: 2

A test of Node.js's output and one of a previous cluster's disk passed at their second runs. The nodes' logs of their first runs were not kept. The former's harness draws its ports at random and can draw one twice; the latter is not explained.

### Outdated by an intended change: 11

Each has a copy, which passed. A second model read the copies, and the last column is its verdict.

| Case | What changed | The copy | As strict? |
| --- | --- | --- | --- |
| A drain returns before the chunks are copied (two scripts, and the third of collection) | A sole store admits only the stores that it lists | Restarts it with the new list | Yes |
| A failed link between two of five stores | The default number of shards, and so the first leaders | Has 12 shards | Yes |
| A truncated backup | 150 MB of random filler is a barrier | Accepts that draw | Yes |
| A rerun swaps the results of parallel calls | Identical parallel calls are refused | Numbers them | Yes |
| A retry repeats successful parallel calls (two scripts) | The same, and a caller's clock stops while one of its calls is queued | One checks the refusal. Two number the calls, and make the last one slow. | The first is. In the others no call is still queued at the timeout. |
| One of 80 parallel refunds fails | A failure that other calls follow is not retried | Accepts the saved error. 79 were paid, none twice. | No: the original needs all 80. |
| The drain of a store with a full disk | No write blocks any more | Needs only the full disk | No: a blocked write is not reached. |
| A changed bit in a 6 MB event | That event is a file of its own | Changes the file, which was repaired in 1 s | No. A second copy, which was not read, has 250 kB in a table, and passed. |
| A NumPy generator seeded with whole seconds | In an `early` snapshot each sandbox seeds it, so starts within one second agree, as fresh processes do | Starts them 1.1 s apart | If the mode is `early`, which its output shows |

## At 2a11fe67

This commit has both fixes. The 14 copies ran in place of their 12 scripts. Of the other 151, 147 passed, and so did 13 copies and 16 of the studies' 17. Collection was not repeated.

| Did not pass | Outcome |
| --- | --- |
| Rollbacks, small caches, and the first store's old disk and flags | The same limits |
| The handler that kills itself | 4 runs for 3 invocations at a load average of 83, and 3 at one of 29 |
| A retry after its calls' results have expired | One order's result, which is kept for 20 s, was gone when the script read it. Other orders' provisional errors had probably ended the provider's outage before its first run. The second run passed. |
| The study of `/tmp` | Its cluster did not start, with the harness that can draw a port twice. The second run passed. |

A backlog of short events beside five synchronous requests a second drained at 263 a second on three stores, as its pacing intends. While other programs kept the stores' processors busy it drained at
the floor of 60, and 4,700 of 8,000 events with a `--max-queue-age` of a minute expired. At ebdd70f1 as many did.

## As a new user

| Step | Outcome |
| --- | --- |
| `go run ./cmd/burst demo` in a fresh clone of 456abb85 | Exit status 0 in 56 s |
| `packaging/build-release`, and the demo from the unpacked archive with only `PATH` and `HOME` set | Exit status 0 in 40 s. Both demos kept every promise, and missed the goals for p99 start and overhead on these cores. |
| `test/quick` as `nobody`, with an empty build cache | Passed in 2 min 35 s on 11 busy cores. The slowest package took 86 s. |
| Directories and backups of the releases | The tests covered four. They now also open those of ebdd70f1, with a paused queue, an alias and stored runtimes, replay its golden logs, and upgrade from it and back node by node. |
| 138 variants of an event, a prime event, an env file and two handlers, with other encodings, line ends and spellings | None was misread. Invalid JSON and empty files are refused with the cause; an empty event is `{}`. |
