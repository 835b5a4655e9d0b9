# False figures of the dashboard

An independent tester (a model) used the page in Chromium during faults.

| Shown | Cause | Fix |
| --- | --- | --- |
| "0 of 45 results failed", after the store with the failure was killed | Missing counts mattered only if there was no result | No share while a store's counts are missing: "unknown", or a lower bound |
| No refusals, after gateways had refused 100 requests | Only stores count refusals by function | What gateways have refused beyond the stores' sum makes the figure unknown, and is named. Counting by function in gateways would let any client create series. |
| "Did not answer" on a healthy page; "refused: the function is paused" after a resume | The list of failures was requested once, and the row had no age | The list is requested again, at most every 3 s; the row says how long ago |
| "Ready to start" ignored a pause and a full cap | See [the readiness check](ready-ignored-admission.md) | |
| "0 starts" after 45 queued events | It was the count of the latency histogram, which omits them | `burst_ledger_dequeued_total` is added, and the note says that the p99 omits them |
| A cut error without a mark, a panel below the window, a clipped cause | | A count of the omitted characters, scrolling, and a caption as wide as the row |

**Limit.** Stores also count the refusals of handlers' calls, which can hide as many of a gateway's.

**Tests**, in a browser: `TestDetailShowsNoZeroForWhatWasNotCounted`, `TestListOfFailuresRecoversFromAnOutageAndFollowsNewFailures`, `TestSmallWindowShowsTheCauseOfRefusalsAndTheChosenFunction`, `TestDashboardAgreesWithStatusThroughFailures`.
