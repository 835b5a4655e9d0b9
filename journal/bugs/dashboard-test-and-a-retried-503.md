# A retried 503 failed the dashboard's test

**Found by** CI. `TestDashboardAgreesWithStatusThroughFailures` waited a minute for a function's details, and printed only the last text, in which the counts of the last minute had already expired.

**Cause.** A store's log had one write of 52 ms. That try got 503, and the harness retried it. For a minute the page then rightly added "gateways refused or could not confirm 1 more request" to the refusals, which the test's pattern did not allow.
Pausing two stores for 90 ms before the calls gave the same output. With syncs that stall for 150 ms of every 500, 5 of 16 runs waited 50 s or more there, and one of those failed. The others passed because the 503 expired just before the results did.

**Fix.** The test reads the gateway's totals, and allows that sentence only if they show such a try. Without one, its pattern is unchanged. The product was right.

**Elsewhere.** Retries in the harness hide a 503 from a test, but not from counters and states. CPU load seldom causes one, which is why runs on busy cores had missed this. Stalled syncs find such tests.
