# A store or host whose disk or bucket half works

Independent testers (models) of delivery, of the durability path and of the operator's tools found these cases. Each was rerun after its fix and passes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| One store's disk stalled, and a cold start took minutes or saved `Platform.AttemptsExhausted`. Now 4 s. | The store answered probes, so every fault waited 10 s again. It had also granted the read, so other stores redirected the host to itself. | A read times out after 4 s and revokes its grant. Until it returns, the store refuses reads at once, and the status names it. | `TestStalledDiskFailsLaterReadsAtOnceUntilItAnswers` |
| One store got no answer from S3, and a cold start took 2 minutes. Now 10 s. | The same, with 8 s. | After one failed read the store refuses reads until a probe is answered. | `TestStoreWithoutItsBucketRefusesReadsAtOnceAndIsNamed` |
| A host's disk stalled, and 5 of 8 deploys never ended. | The build blocked in a system call, and the host kept its lease. | The host probes its disk. After 30 s without an answer it ends its builds, declines new ones and reports a fault. | `TestStalledDiskEndsABuildAndDeclinesLaterOnes` |
| An S3 outage of 2.5 minutes saved `Platform.AttemptsExhausted`, although no handler had run. | The hosts passed their self-test with a cached version, so each failed start counted. | A failed start costs no attempt if no store can read the version's root. That version's further starts fail at once until one can, so that they hold no slots. | `TestFailedStartDuringAnOriginOutageIsNotTheVersionsFault` |

A shorter timeout for a read from S3 was rejected: with a bucket that is slower than it, no read would ever finish. A timeout in the gateway's wait
for a builder was rejected too, because that wait includes the builder's queue, and a disk can stall later.

Deploys that failed on a host which the status named as faulty already passed, since a failed build moves to another host (`failed-builders.md`).

## Cost

Each read of the origin's disk takes a goroutine and one copy. A handler that has started and then misses a page during an outage still uses an attempt, because it may have had effects.

## A manifest that S3 always refuses

A model that reviewed the last fix above noted that one refused object looks like an outage. A test confirmed it: with 403 for the manifest alone, the check
that hosts make failed every time, so starts were repeated without end, and the status was fully replicated.

A store that gets 401 or 403 now reads another chunk, and then the refused one again. If only that one is refused, it counts as lost: starts use their attempts,
as they do for any other chunk, and the status quotes the refusal. A refusal of every object is still an outage. So is a 5xx for one object, because a server with one
volume down answers that way, and failing accepted invocations would be wrong. The status now names that object too, and deleting it ends the wait.

`TestRefusalOfOneObjectIsNotAnOutage` and `TestObjectThatTheBucketFailsToSendIsReported` were run without the fix, and failed.

## A response that stalls in its body, and an outage of some objects

An independent tester (a model) of the operator's tools found both.

One listing that stopped in its body ended a store's audit for good, because the HTTP client bounds only the wait for headers. Sweeps and restores had the same gap. The transport now
fails any response that sends nothing for 8 s. `TestListingThatStallsInItsBodyIsRepeated` was run without the fix, and failed.

With 503 for 14 objects of a version that no host had cached, an invocation saved `Platform.AttemptsExhausted` while the status was healthy. The status now names the version (`origin-audit.md`).
A failed start now also checks the chunk that it failed on, and not only the manifest, so it waits for that chunk without using an attempt. `TestStartThatFailedOnAnUnavailableChunkWaitsForIt` was run
without the fix, and failed.

In the tester's own case the handler has begun when it misses the page, which has [another fix](page-outage-in-a-handler.md).
