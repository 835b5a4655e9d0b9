# The errors of an expired queue overrun the quota of results

**Found by** an independent tester (a model), as [a cancellation's overrun](cancelled-queue-overran-the-quota.md). That fix left out events that expire and requests that time out. ebdd70f1 has it too.

**How it shows.** With `--result-quota 100MB`, 200 events or requests of 1 MB expire or time out. 20 of 20 requests of another function then get 429.

**Cause.** A queue takes none of the quota, but each error keeps its event. Nothing checked the space before such an error.

## Requests: open

Clients wait for those errors, so 44ffdb9e3 limited the requests at their admission: one function's waiting requests could take half of the free quota, in equal parts for the shards. 48 of the 200 were accepted, and the other function got no 429.

It **was undone**. It refused requests that would have run and left small results: with an empty quota of 100 MB, a shard took only one of 4 MB. And several functions that time out together still exceeded the quota, as a tester showed.

## Events: open

Holding every error, and passing over those that wait, [had been tried and undone](expired-event-blocked-its-queue.md). This attempt held an error only where its function's events stop starting anyway: at 32 times the room that is left,
and not below 64 MiB or half of the quota. The events behind it then wait, but they would have waited for the same limit. Every version passed its unit tests. The runs are of the case above, on two busy cores.

| How a shard decides | Outcome |
| --- | --- |
| By its part of the room at the last measurement | 170 of 200 errors were saved in two of three runs, over two variants. The likely cause is that a store applies the shards that it follows late, so each sees the same room as free. |
| By an equal part of the whole share | The quota held. But an independent tester (a model) had 16 events of 4 MB, which fell unevenly on the shards. Three errors waited with half of the quota free, and **none of 64 later events ran**. |
| The same, unless the whole queue fits; and shards exceed their parts one at a time, in turns of 200 ms | The tester's case passed. The quota was overrun in two of eight runs. |
| The same, with one large error for each measurement in a turn | Both cases passed, the quota's in eight of eight runs. |

The last version, 93c5c083d, **was undone**. It rested on timing and on five thresholds, and the tester still stopped a queue with one event that exceeded the rest of the share. That is worse than refusals that the status names.
It also held for one function only: a second one's exempt 64 MiB still exceeded the quota, and without that exemption one function's results block the others' queues.

What is left to try is to count the kept events against the disk only, as a queue is. That needs a second stored count for each bucket and function, and the quota would no longer bound the results.

`TestErrorOfAnExpiredEventTakesNoQuotaThatIsMissing` is an expected failure.
