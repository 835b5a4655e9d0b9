# Nested calls that expire across an upgrade get new IDs

Open. Found by an independent tester (a model) of calls between functions. 18cb0f2 has the bug without an upgrade too; a29feac does not
cover chains that span the upgrade.

**How it showed.** In a chain of event, middle function and `payment`, with `--result-retention 5s --async-retry-delay 20s`, 18cb0f2 accepted
the middle call and the event was retried after the upgrade. 16 orders got a second idempotency key from the new release. With the new
release throughout, 0 of 43 did, and with the default retention 0 of 88.

**Cause.** The first use of the middle call has no `root_arrival_unix_ns`, so `NewCaller` (internal/host/calls/calls.go) puts its own arrival
time in its identity. Its repeat has the root's. The first time has expired with the result, so the repeat cannot derive it.

**Suggested fix.** An upgrade step: if `--result-retention` is shorter than a caller's retries plus the downtime, let the retries finish first.

**Test.** `TestNestedInvocationOfAnEarlierReleaseKeepsTheIDsOfItsCallsAfterExpiry`, an expected failure. It models the earlier release by
leaving out the root's arrival time, and does not run the earlier binary.
