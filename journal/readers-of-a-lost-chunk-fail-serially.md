# The readers of a lost chunk fail one at a time and fill the slots (open)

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

**No fix was attempted**, because no time remained for an independent test of one, and a mistake on this path saves wrong results.

| Option | Verdict, by reasoning only |
| --- | --- |
| Revert f0df9b2 | The old bug was worse: invocations that never read the object saved errors. |
| Call `FailBlockedCopies` for `ErrNotFound` too | It also kills sandboxes that wait for other pages, at every failed read, and could exhaust their attempts. |
| Cache a chunk's `ErrNotFound` in the volume for some 100 ms | The likeliest fix. A longer expiry would exhaust a reader's attempts within a short refusal by S3. |

**Test.** `TestWaitersForALostChunkShareItsFailedFetch` is an expected failure. It blocks the first fetch while eight readers queue for one page, and allows two fetches. Every reader fetches at least once in any schedule, so the outcome does not depend on timing.
