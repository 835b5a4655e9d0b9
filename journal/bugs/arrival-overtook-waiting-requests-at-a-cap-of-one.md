# A new request overtook waiting ones at a cap of 1

**Found by** an independent tester (a model) of the core.

**How it showed.** One client sent each request after the 202 of the last, to a function with `--max-concurrency 1` and
`--queue-timeout`. 3 of 888 started ahead of an earlier one without a fault, and 53 of 566 with one failed link between stores.

**Cause.** An arrival went to the backlog only if a request waited in its own shard. Otherwise it asked for the permit directly.
The cap's owner ranks only the requests that have reached it, so one that still awaited watermarks was overtaken.

**Fix.** With these two settings every arrival goes through the backlog, which has the exact order.
Asking all shards for their watermarks before a direct admission would save one commit, but it needs the same round
of requests, and a second implementation of the order.

**Test.** `TestSerialFunctionStartsRequestsInOrderOfAcceptance`.

**Cost.** A request of such a function takes one more commit and a round of watermarks also when nothing waits, and its 202 has no
`Burst-Version`. While any shard has no leader, all of its requests wait. Stores of the previous release still admit directly.

**A regression.** The tester of this fix (a model) found that an idle function refused every request while delayed events filled its `--queue-quota`.
A shard now takes one waiting request of such a function whatever the quota, which is the one that it would have admitted directly. `TestIdleSerialFunctionServesRequestsBesideAFullQueueOfEvents` shows it.

**A second one.** An upload that took longer than `--queue-timeout` saved that error on an idle function, because the gateway stamps the arrival before it reads the body.
Such a function's requests are now due when the store admits them (`TestSlowUploadDoesNotCountAgainstTheQueueTimeoutOfASerialFunction`).
A timeout below the time of a commit and a round of watermarks still ended every request, until it got [a least value](short-timeout-failed-an-idle-serial-function.md).

Concurrent requests at first all passed that exemption, which another tester found: 4.4 MB under a quota of 1. It now leaves room for one request (`TestOnlyOneOfConcurrentSerialRequestsExceedsTheQueueQuota`).
