# A hundred functions with waiting events saturated the stores

Found by an independent tester (a model) of limits. 120 functions had 30 events each behind a cap of 1, and 6 started each second. The stores used 7 cores, and 53% of another function's requests failed.

**Cause.** Waiting was polling, for each function and shard: 11 calls for watermarks every 100 ms, a request for permits every 8 ms, up to 8 requests for slots every 250 ms, and a timer every 100 ms.
The scheduler's work for each of those requests was quadratic in the waiting functions, and that of a cap's owner linear in all functions.

**Fix.** A function that only waits causes no work of its own. [The decision](../waiting-without-polling.md) has the design and the figures.

**Test.** `TestWorkForWaitingBacklogsDoesNotGrowWithTheFunctions`. Before the fix its 200 functions made 609,000 calls for watermarks and 1,067,000 for permits in 10 simulated seconds; it allows 10,000.
