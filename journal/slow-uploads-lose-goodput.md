# Slow uploads lose goodput above the limit of stalled requests

**Open.** Found by an independent tester (a model) of mixed faults.

**Symptom.** Valid HTTP/2 uploads of 8 kB that take 1.6 s each, for 6 s, with the default limits:

| Uploads a second | Served |
| --- | --- |
| 2,000 | 12,000 of 12,000 |
| 3,500 | 3,925 and 4,193 of 21,000, in two runs |

The others get a retryable 500. Nothing that was accepted is lost.

**Cause.** `Limits.StalledBytes` is at most 128 MiB, and a request is charged at least 32 KiB, so about 4,000 can wait for their clients. Above that,
`abortStalledRequests` ends those that have waited longest. When all uploads take equally long, those are the ones about to finish, so none finishes while the overload lasts.

**Test.** `TestSlowUploadsKeepTheirGoodputAboveTheLimitOfStalledRequests` is an expected failure, on a simulated clock with room for 64 requests. At 30 uploads a second, all 180 are served.
At 60 a second, 64 of 360 are, which is what the limit holds when the load ends.

**No fix was attempted.** Aborting the newest requests would serve these uploads, but would let clients that never finish keep the whole limit. A fix has to tell the two
apart, for example by whether an account's old uploads complete.
