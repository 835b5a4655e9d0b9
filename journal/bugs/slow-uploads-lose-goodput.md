# Slow uploads lose goodput above the limit of stalled requests

**Found by** an independent tester (a model) of mixed faults.

**Symptom.** Valid HTTP/2 uploads of 8 kB that take 1.6 s each, for 6 s, with the default limits:

| Uploads a second | Served |
| --- | --- |
| 2,000 | 12,000 of 12,000 |
| 3,500 | 3,925 and 4,193 of 21,000, in two runs |

The others get a retryable 500. Nothing that was accepted is lost.

**Cause.** `Limits.StalledBytes` is at most 128 MiB, and a request is charged at least 32 KiB, so about 4,000 can wait for their clients. Above that,
`abortStalledRequests` ends those that have waited longest. When all uploads take equally long, those are the ones about to finish, so none finishes while the overload lasts.

**Fix.** `stallPolicy` exempts the oldest stalled requests, up to a sixteenth of the limit. If one of them makes progress after a wait that would have had it aborted, the clients
are slow and not gone, and half of the limit is exempt. That lasts for twice the mean of such waits, at least 4 s, and covers no request that has waited longer than that.
Requests with and without a token have separate state.

Valid uploads served by separate processes, in runs of 6 s on three cores of a shared machine, one figure for each run:

| Uploads a second | Before | After |
| --- | --- | --- |
| 2,000 | 12,000, 12,000 | 12,000, 12,000 |
| 3,500 | 3,958, 3,958 | 15,779, 15,495 |
| 5,000 | 3,954 | 13,823, 13,695 |
| 200, and 2,200 that never finish | 1,200 | 1,200, 1,200 |
| The same, right after the overload | 1,200, 1,200 | 1,118, 1,099 |

| Attempt | Result |
| --- | --- |
| Abort the newest | On paper: clients that never finish keep the whole limit. |
| Abort at random | On paper: at four times the limit, 8% of the goodput remains. |
| Always exempt half, for waits of up to 4 s | Built. It served 16,000 in the second row, but 528 in the last, and uploads of over 4 s still collapsed. |
| Take every exempt request that outlasts an aborted one as evidence | Built. The exemption caused the aborts that prolonged it, so the last row stayed at 524 and 531. |

**Tests**, on a simulated clock. `TestSlowUploadsKeepTheirGoodputAboveTheLimitOfStalledRequests` fails without the fix, and `TestSlowUploadsKeepAShareOfTheirGoodputUnderAnyOverload` has further loads.
`TestUploadsThatNeverFinishLeaveRoomForSlowOnes` fails if half is always exempt, and `TestExemptionEndsWhenAnOverloadTurnsIntoAFlood` with the last attempt.

**Cost.** Clients that never finish can hold a sixteenth of the limit until the read timeout of 30 s. If they hold all of it when an overload begins, the larger exemption starts that much later.
While it lasts, other stalled requests have half as long, and a sender can start it by finishing slow uploads. Under heavy overload, goodput tends to half of what the limit could hold, and to less if many uploads never finish.

**A cost that lasts.** An independent tester (a model) sent 400 uploads a second of 3 s each beside 550 of 12 s. Before the fix, all 10,023 short ones were served and no long one; after it, 4,119 and 5,314.
The fix stays: the total fell by 6%, whereas the old rule lost three quarters of it when all uploads were alike.

## Short uploads beside slower ones

**Found by** an independent tester (a model) of the stores. With 400 uploads a second of 3 s and 550 of 12 s, the last 25 s of one run served 10,023 short and no long uploads before the fix, and 4,119 and 5,314 after it. The others got 503.

**Cause.** The slow uploads finish, so they keep half of the limit exempt. The other half holds each request for about 2 s, which is less than the short ones need.

At first no fix was built. Before its last byte a short upload looks like a slow one, so serving all short ones means keeping every upload for that long. For short ones that only just fit, this takes the whole limit and leaves no exemption.

| Option, on paper | Objection |
| --- | --- |
| Undo the exemption | Equal uploads again get almost nothing under overload. Here the total falls by 6%. |
| End it when exempt requests finish that would not have needed it | A few short uploads would end it for all slow ones. Weighing the two needs an estimate of the distribution of durations, from samples that the policy itself selects, and such feedback has already failed once above. |

**Fix.** That objection was wrong. The share of the held requests of one range of waits that finish in a sweep does not depend on how many of them were aborted before, so the policy's own samples estimate it
in either state. It is also what a unit of the limit gains by holding them. Half of the limit is now exempt only while that rate is higher for the waits that need the exemption than for those that it displaces.

| Served | Before | After |
| --- | --- | --- |
| Separate processes on three cores, HTTP/1.1, the tester's load; the last 25 s of one run each: short, of 10,000; long | 849; 1,167 | 10,000; 2,703 |
| Simulated: short ones, of 1,500, beside those that take 3, 5, 10 and 20 s longer | 1,225; 770; 694; 1,089 | 1,489; 1,500; 1,500; 1,500 |
| Simulated: 150 random mixtures of two to four durations, in all | 567,380 | 575,829 |

**Cost.** Of those mixtures, 17 gained over 5%, up to 114%, and 7 lost over 5%, up to 30%. I did not trace the losses; a change of state discards the waits of the exempt requests, which may be why. A margin of 1.3 to 2 in favour of the exemption
did not remove them, and served fewer short uploads. Nor did forgetting the samples whenever an exemption ends.

**Tests.** `TestShortUploadsKeepTheirGoodputBesideSlowerOnes` was an expected failure. `TestFewShortUploadsDoNotEndTheExemption` guards the other side.
