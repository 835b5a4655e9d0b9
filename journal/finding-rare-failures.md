# Finding rare test failures before CI does

**Problem.** CI refused four of five submissions, each for one failure that no local run had shown. With 2,000 tests, a few that fail once in 500 runs are enough, and 20 repetitions do not find them.

## Method

Each test binary was built once with `go test -c`, with all tags, and again with `-race`. A queue gave each test a time budget of 1 to 45 s in place of a count, in rounds with `-cpu` 1, 2, 8 and 32 and with `-shuffle`.
`RAPID_SEED` was 1, as in CI. Whole packages ran between those rounds. The binaries were rebuilt six times, from c629fdd2 to 47deca98, and the tests that had changed went first. Most new tests were also read.

The runs took two hours on 8 cores of a 32-core virtual machine, whose load average was mostly 60 to 130 from other work. That work was the only disk load. Only the quick tests also ran on partly idle cores, for five minutes.

| Tests | Count | Runs | At least 5 runs | 20 | 100 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Packages | 1,654 | 13.5 million | 1,417 | 1,157 | 899 | 565 |
| The same with `-race` | 1,548 | 682,000 | 794 | 677 | 482 | 242 |
| `test/e2e`, with tags | 210 | 510 | 21 | 0 | 0 | 0 |
| `test/corpus`, with tags | 180 | 587 | 9 | 0 | 0 | 0 |
| `test/upgrade` | 21 | 79 | 4 | 0 | 0 | 0 |
| `test/applications` | 1 | 2 | 0 | 0 | 0 | 0 |

The counts add up all commits. Each fuzz target ran for 30 s, which is over ten times CI's 2,000 inputs. The 67 packages that had changed since fdf6ed87 passed the README's test command on two cores in 10 minutes, at ef0584c2 and without `test/e2e`.

## Failures

| Test | Rate | Cause |
| --- | --- | --- |
| `TestWriteStopsWhenCancelled` | 17 of 381, and 82 of 5,000 | [A race in the product](bugs/cancellation-reported-as-a-damaged-zip.md), fixed. |
| `TestUploadNeedsAMajority` | Once in a run of `.ci/run`, and never in 303 runs of the queue | [Another test took a released port](bugs/tests-shared-released-ports.md), fixed. |
| Eight tests under `-race`, listed below | Once each, in the first pass | Timeouts of a starved process. Nothing was changed. |

The eight were `TestCrashEndsTheEpochWithoutWaitingForTheLease`, `TestIsolatedHostLosesItsLeaseBeforeItsEpochEnds`, `TestDyingPeerInMidTransfer`, `TestSnapshotThatLacksRecordsOfABucketIsRefused`, `TestRecordThatPebbleLostIsFoundInTheBackground`,
`TestDrainEndsOnADiskWithoutAName`, `TestOneFailedLinkRetiresNoStore` and `TestStoreWithFullDiskCanBeDrained`. Their processes had about half a core for eight parallel tests, where CI gives four cores, and one write to a disk in memory took 82 s.
With three parallel tests on about two cores, all 86 packages of a later pass succeeded. The single timeout of `TestBucketReadsStayWithinTheBound/healthy`, at a load average of 300, did not recur and has no known cause.

## What worked and what did not

- **A budget finds a race inside one test.** The old binary showed the zip file's race within its first seconds of repetition. It found no second one.
- **Repetition cannot find interference between tests.** That needs parallel tests and a scarce shared resource. A network namespace with 800 ephemeral ports turned a failure that had been seen once into 13 of 200.
- **Reading found the port race first,** in five helpers for third-party servers, but missed the same race in `transporttest`, where the port is released by a stop and not by the helper.
- **Too much load finds only timeouts.** With `sched_autogroup_enabled`, each detached node of a local cluster gets the share of a whole session, so the end-to-end tests starved the other test processes. Separate cores for the two kinds ended that.
- **`go test` reports 0.00 s for a test whose subtests are parallel.** Counts derived from that ran for minutes. The queue then measured each round and scaled the next.
- **A binary with `-race` sleeps for 1 s at its exit,** which used up the budgets of quick tests until `GORACE=atexit_sleep_ms=0` was set.

**What remains.** Tests that start a cluster ran two to five times, which finds only failure rates above about one in three. Together, the 1,178 runs of the four directories under `test/` had no failure, which bounds
the chance that one pass of their 412 tests fails only to about 65% (95% confidence). No run had 32 idle cores, as CI has.

## A second search, from 73d9dd83 to d0a749a7

It took two hours on 5 cores of that machine, beside a CPU load and 32 MB of synced writes every 2 s. Each process had one to three shared cores. New and changed tests went first, with binaries that were rebuilt about every ten minutes.

| Tests | Count | Runs | At least 5 runs | 20 |
| --- | --- | --- | --- | --- |
| New or changed, in packages | 116 | 102,000 | 107 | 96 |
| The same with `-race` | 112 | 67,000 | 105 | 76 |
| `test/e2e`, with tags | 220, of which 6 were skipped | 351 | 10 | 0 |
| `test/corpus`, with tags | 194 | 365 | 17 | 0 |
| `test/applications` | 1 | 7 | 1 | 0 |

Runs of expected failures are not counted. [Two tests failed](bugs/timers-of-clients-in-two-tests.md), once each. The product's two bugs came from elsewhere: [one](bugs/free-permit-awaited-a-poll.md) from other seeds of a simulation,
and [one](bugs/early-server-response-became-502.md) from taking a test that had been narrowed back through the whole path.

| Earlier failure | What was tried | Result |
| --- | --- | --- |
| `TestBucketReadsStayWithinTheBound/healthy` | 60 runs on a third of a core | None failed, and its cause is unknown: the log was not kept. I suspected that SeaweedFS undercounts, which would never end the test's wait, but its source counts what it has written. |
| `TestTrafficFillsEveryHostAndARedeployInheritsTheSet` | 20 runs on two busy cores, and its first part 72 times | None failed, and no record says which assertion had. Its waits took at most 3 s of their 120 in the eight runs that were timed, and three invocations always stayed on one host. |
| The eight timeouts under `-race` | The five of the stores among eight parallel tests on three quarters of a core, twice | They passed within 25 s; their waits allow 60. Alone, each needs 1 to 6 s of CPU time at 0.2 to 0.45 cores, so eight can use more than a starved process gets. CI gives them four cores. The catalog's two ran once, and the swarm's was not repeated. |
| The hang of `TestConcurrentBodiesArriveWhole` | 100 runs with `-race` and random seeds on one core | None failed. |

**Retries that remain.** `sendRequest` of the end-to-end tests no longer repeats a false refusal at a cap. It and `TestBrokenHostTakesItselfOutAndCostsNoAttempt` still repeat refusals that a late commit or full slots cause, which the promises allow.
`TestWarmAccessSendsNoRequest` allows for the kernel's reclaim, and the verifier's pause for a documented limit on attempts. The test of Go's memory limit still stops the world, because [the heap can pass its soft limit](bugs/go-heap-passes-its-soft-limit.md).
With twelve shards, no three of nine stores hold the catalog's majority alone, so the test of its outage cannot use the default layout.

## A third search, with injected delays, from c4eb3bfd to 0d19f5a6

It took two hours on 8 cores of that machine, mostly with four times CI's clusters for each core. Plain repetition had found little, so scratch builds got one disturbance each.

| Disturbance | Tests | Runs | Failures |
| --- | --- | --- | --- |
| None | `test/e2e`, `test/corpus`, `test/upgrade`, the dashboard and the bucket's tests | 298, 620, 24, 129 | None |
| None | 184 new or changed tests of packages, with and without `-race` | 402,000 | None |
| None | The packages of stores, hosts, delivery and gateways, with `-race` | 1,213 | None |
| All stores' log writes stall for 150 ms of every 500 | `test/e2e`, `test/upgrade`, `test/applications` | 220, 20, 1 | The [dashboard's test](bugs/dashboard-test-and-a-retried-503.md) before its fix; `TestOverloadKeepsMemoryBounded`; one while the machine's disk was full |
| The same for 400 ms of every 2,000 | `test/e2e` | 214 | None |
| Each node's log and links stall at random, for up to 250 ms or up to 70 ms | `test/e2e` | 168 and 220 | None |
| The test process stops for up to 200 ms, twice a second | Most packages | 1,561 | None |
| One log write in 50 takes 60 to 300 ms | The stores' packages | 412 | None |
| **A leader hands over at random, about every 1.5 s** | The stores' packages | 447 | Five tests, below |

A run is one top-level test. The nodes of earlier releases in `test/upgrade` had no delay. `TestOverloadKeepsMemoryBounded` served 531 bystanders where it requires 540; it is unchanged.

| Test | Cause | Change |
| --- | --- | --- |
| `TestStoreWithFullDiskCanBeDrained` hung | [A bug of the product](bugs/leader-elected-with-a-hung-disk.md) | Fixed |
| `TestCatalogReachesShardsWhileALinkBetweenStoresIsDown` | It read the two leaders again after it had seen them differ. | It keeps the values. |
| `TestLaggingStoreReceivesSnapshotsAfterCompaction`, also in 4 of 48 further runs | A new leader sends a state again, which is a known issue. | The bound grows by one state for each term that begins on a sender. Without forced transfers none began in 48 runs. |
| `TestSecondProcessWaitsUntilItsNameIsFree`, `TestSchedulerThatAcceptsNoConnectionHoldsNoLease` | By reading, they wait for something that takes longer than the interval of the transfers. One transfer would only delay them. | None |

- **Forcing the consequence found what forcing the cause did not.** Slow writes caused hundreds of transfers and no failure, because those go to a store that is well.
- **A pause of the whole process finds nothing here,** because it makes no store slower than another. It missed a [failure](bugs/test-kept-a-group-through-a-transfer.md) that a plain run of CI then had.
- **The stores' simulation is not fully determined by its seed.** The first set-up of the new test failed in 2 of 65 runs with fixed seeds, so such tests need repetition too.
