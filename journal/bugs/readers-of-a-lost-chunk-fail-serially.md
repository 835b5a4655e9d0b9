# The readers of a lost chunk fail one at a time and fill the slots

**Found by** an independent tester (a model) of the fix in [lost-object-ends-other-invocations.md](lost-object-ends-other-invocations.md), f0df9b2. This is a regression of that fix.

**How it showed.** S3 answered 403 or 404 for one chunk that a function read four times a second. Two hosts of 40 slots ran as separate processes with empty caches, and both commits ran at once on the same cores. Only availability suffered.

| Case | 4b1fb2f, with the fix | 80ae328, without it |
| --- | --- | --- |
| 429s in 160 requests, S3 403, two rounds | 81 and 81 | 4 and 0 |
| 429s in 160 requests, S3 404 | 61 | 0 |
| 429s in 240 requests to a healthy function | 2 | 0 |
| Time to the results of 60 readers, 404 | 31 s | 8 s |
| The same, 403 | 51 unfinished after 90 s | 33 s |

**Cause.** For `chunk.ErrNotFound`, `entry.fail` kills only the reader, on the wrong assumption that the other waiters' reads then fail at once. The page lock serializes them, and each asks every store again, which took up to about 1.5 s. Each waiter holds a slot meanwhile, and has six attempts.

**Two attempts failed.** Both were built on bacc35d and ran as separate processes: three core nodes, two hosts of 40 slots, and SeaweedFS behind a proxy that refused one object. Up to four such clusters shared four busy cores, so the times are rough.

1. The volume cached a page's `ErrNotFound` for 250 ms. Reruns have no backoff and could spend six attempts on one cached error, so the host also delayed each failed run's report, without a slot, by those 250 ms plus the duration of the fetch. The waiters then failed together, but under 403 the function still got 17 429s in 160 requests, and a healthy one 4 in 80. The wrong guess was that the page lock is the only cause. From its second attempt on, each failed run checks the origin, and each check of a refused object makes every store list the bucket. The checks now came at once, and one fetch took up to 8 s.
2. The same, with one origin check shared by a host's concurrent callers. This removed the 429s. The table has one figure for each run.

| Case | bacc35d | Second attempt | 80ae328 |
| --- | --- | --- | --- |
| 429s in 160 requests, 403 | 81 | 0 | |
| The same, 404 | 59 | 0 | |
| 429s in 160 requests to a healthy function | 1 | 0 | |
| Time to the results of 60 readers, 404 | 37 s | 7 s | |
| The same, 403 | 55 unfinished after 90 s | 18 s | |
| Time in which a lone reader uses six attempts, 403 | 7 and 8 s | 17 and 12 s | 9 s |
| **Of 30 readers, those that save `Platform.AttemptsExhausted` if 404 lasts 10 s** | 8 and 0 | **30 and 30** | 3 |
| **The same if 403 lasts 20 s** | 0 and 0 | **30 and 30** | 0 |
| Handler runs in that case | 62 and 66 | 180 and 180 | 150 |
| GETs of the object in that case | 282 and 311 | 202 and 173 | 598 |
| Longest time to a new reader's result once the object is restored | 0.3 and 0.3 s | 0.3 and 0.1 s | 1 s |

**Why the second attempt was rejected.** The queue at the page lock is also the only backoff between a reader's attempts, and the full slots are the only backpressure. Without them, invocations that would outlast a short refusal save an error after six runs each. A 429 records nothing and can be retried, whereas the saved error is final.

| Other option | Verdict, by reasoning only |
| --- | --- |
| Revert f0df9b2 | The old bug was worse: invocations that never read the object saved errors. |
| Call `FailBlockedCopies` for `ErrNotFound` too | It also kills sandboxes that wait for other pages, at every failed read, and could exhaust their attempts. |
| The second attempt with a delay of tens of seconds | The likeliest fix, and the one below. The delay must end when the object returns, but `origin.CheckReadable` gives the same answer for a lost and a readable chunk. Delayed runs hold no slot, so their shard must also bound them, as it does delayed callers. That was too large a change to make without an independent test. |

**Fix.** The second attempt, with the backoff that it lacked.

1. A volume remembers `ErrNotFound` for 1 s, so the waiters for a page fail together and free their slots. Such a run is reported no sooner than that.
2. `origin.CheckReadable` tells a lost chunk from a readable one. From its second attempt on, a failed run waits without a slot until the chunk is back, for up to 10 s. The attempt still counts, so a lasting loss ends in an error.
3. A host has one check of a chunk in flight.

Delayed runs are bounded as in an outage of the origin: by the function's cap, and by its arrivals in that minute.

The same set-up, with 4 requests a second to each function, and three or four clusters on three busy cores. Each figure is one run.

| Case | Before | After |
| --- | --- | --- |
| Of 40 readers, those that save `Platform.AttemptsExhausted` if 404 lasts 10 s | 33 | 0 |
| 429s in 80 requests if 403 lasts 20 s; none saved an error | 3 | 0 |
| 429s in 160 requests if 403 lasts; and to the healthy function | 76; 9 | 0; 0 |
| Time from the first of those requests to the last result, 403; 404 | 75 s; 42 s | 103 s; 98 s |
| GETs of the object in those runs | 5,659; 5,438 | 5,061; 8,798 |

**Cost.** The error of a lasting loss takes about a minute, where it could take 3 s. A reader sees a returned chunk up to 3 s late.

**Tests.** `TestWaitersForALostChunkShareItsFailedFetch`, `TestWaitsForALostChunkShareTheirChecksAndUseAnAttempt` and `TestRunThatReadsALostChunkDelaysItsRerun`.
