# A repeated callee with over 100 failed calls ran completed calls again (open above 1,000)

**Found by** an independent tester (a model) of the core.

**Symptom.** A called batch made 130 calls, which failed twice and then succeeded. It was replayed after the failures had expired, and 30 calls ran again under their request IDs, although their successes were still saved.

**Cause.** A failed run reports the try at which each of its failed calls continues, but a callee's result kept only 100 of those IDs. Without its ID, a call looks only one try past an expired failure.

**Fix.** The result keeps the whole report, as a retry's record does. The same scenario now runs no call again. The limit was meant to keep batches of replies small, but streams split a batch into frames, and a reply can already carry a body of 16 KiB.

**Options.** Keeping the list with the failed event would keep replies small, but a host would have to read that event to repeat a call.

**What stays open.** A run reports at most 1,000 failed calls, and a lost run reports none. A call that is not reported runs again under the same request ID if two of its failures have expired before its success. No fixed lookahead covers every number of failures. It takes a record of the latest try under the request ID, which each try renews in another shard than its own. That has not been tried.

**Tests.** `TestFailedCallSavesEveryReportedCallID` failed without the fix. `TestRepeatKnowsTheFailuresOfOverAThousandCalls` is an expected failure.

**Cost.** A failed callee's result, and its repeat's record, can take about 50 kB in place of 5.
