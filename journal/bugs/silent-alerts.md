# Two alerts stayed silent in their own cases

**Found by** an independent tester (a model) of the operator's tools, with a real Prometheus.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A store returned after 610 s with 20 corrupt chunks, and `BurstChunkHashFailures` did not fire. | The scrub ended before the first scrape, so `increase()` had no lower sample. | A counter of a process that started within the range counts whole. |
| One function filled `--result-quota` and got only 429, and `BurstResultSpaceLow` did not fire. | A function is refused at 16/17 of the room, so `burst_ledger_available_bytes` stays positive. | `burst_ledger_space_shortage` exports the condition that the status reports, and the alert reads it too. |

`BurstAttemptsExhausted`, `BurstOriginReadBudgetExceeded`, `BurstLogsDropped` and the functions' error rates had the first mistake too,
and have the same fix. The other alerts read gauges, or rates of continuing traffic.

**Not done.** What a running process counts during a gap of over 10 minutes between scrapes raises only `BurstNodeDown` or
`BurstStoreDown`. Comparing with the last sample before the gap would read a long range of every host's series at each evaluation.

**The first fix was incomplete,** as another such tester found. `burst_invocations_total` appears at its first count, and the rule took the
previous process's series for the same one. So 60 failures between two scrapes, 5 to 10 minutes after a restart, raised no alert, and
earlier ones had the old total subtracted. A series now also counts whole if a successful scrape lacked it 5 minutes ago, or if its process
was first scraped since. Exporting each series' creation time would have doubled the series. This was checked with `promtool` only.

**Tests.** The last three cases of `packaging/alerts_test.yml`, and `TestResultQuotaRefusesOnlyNewIDs` for the gauge.

**Cost.** One gauge for each store, and one recorded series for each node.
