# A rerun diverged when its SDK timed out before it had sent a call

**Status.** Open. A fix was undone.

**Found by** an independent tester (a model), as a lead.

**Symptom.** A Node.js handler gave an optional call 300 ms, went on without it, and paid. After a lost host on two shared cores, the cold SDK took longer than that to send the request. 10 of 12 paid orders saved `Platform.ReplayDiverged`.

**Cause.** A rerun has to repeat every recorded call, also one whose answer no run had seen.

**What was tried.** A call that the earlier run had closed unanswered could be omitted, once the rerun had repeated a later call that filled no cache, and until it called the same function. The 12 orders were then all confirmed.
But an independent tester (a model) gave a handler a query for a late payment. Its rerun skipped the timed-out payment and the release after it, repeated an audit call, and confirmed the released seat in 8 of 8 orders. The error is the lesser bug, so the rule is gone.

Requiring the recorded write's fingerprint as well was not built: a ticket and a release can have the same one. Nor was a further run of a diverged invocation after lost time, which could confirm what the diverged run has undone over the network.

**Tests.** `TestRerunMayOmitACallThatItsSDKHasNotSent` is an expected failure. `TestRerunThatOmitsATimedOutPaymentDiverges` guards against that rule.
