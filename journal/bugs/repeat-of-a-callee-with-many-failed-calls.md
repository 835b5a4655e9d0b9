# A repeated callee with over 100 failed calls ran completed calls again (open after a lost run)

**Found by** an independent tester (a model) of the core.

**Symptom.** A called batch made 130 calls, which failed twice and then succeeded. It was replayed after the failures had expired, and 30 calls ran again under their request IDs, although their successes were still saved.

**Cause.** A failed run reports the try at which each of its failed calls continues, but a callee's result kept only 100 of those IDs. Without its ID, a call looks only one try past an expired failure.

**Fix.** The result keeps the whole report, as a retry's record does. The same scenario now runs no call again. The limit was meant to keep batches of replies small, but streams split a batch into frames, and a reply can already carry a body of 16 KiB.

**Options.** Keeping the list with the failed event would keep replies small, but a host would have to read that event to repeat a call.

**Above 1,000 failed calls.** A report lists the 1,000 calls with the most failures, and one more entry with the highest try among the others. A later run looks for a saved try up to that one. Two options failed on paper: refusing the third try of an unlisted call would stop batches that work, and evicting entries during a run lets a run and its rerun continue one call at different tries.

**What stays open.** A lost run reports no failed calls. A call that is not reported runs again under the same request ID if two of its failures have expired before its success. No fixed lookahead covers every number of failures. It takes a record of the latest try under the request ID, which each try renews in another shard than its own. That has not been tried.

**Tests.** `TestFailedCallSavesEveryReportedCallID` failed without the fix. So did `TestRepeatKnowsTheFailuresOfOverAThousandCalls`, which now checks the call that answers instead of an entry of the report, and `TestReportCoversEveryFailureOfEarlierRuns`. `TestRerunKnowsTheFailuresOfALostRun` is an expected failure.

**Cost.** A failed callee's result, and its repeat's record, can take about 50 kB in place of 5. After a report has omitted calls, a call costs one more read for each try up to their highest.
