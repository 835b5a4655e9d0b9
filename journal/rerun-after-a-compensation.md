# A rerun confirmed an order whose seat the first run had released

**Found by** an independent tester (a model) of the core.

**Symptom.** A shop holds a seat, times out after 2 s on a payment that takes 3 s, releases the seat and raises. The host discarded that right error. The rerun got the saved results of the hold and the payment, and saved "confirmed".

**Cause.** Two rules blamed the platform for any error that mentioned a timeout: after 250 ms of stalls of any calls, even of the release, and after 250 ms of waits for a CPU and pages.

**Fix.** [The first rule](timeout-before-a-stalled-call-is-answered.md) is undone. The second no longer applies if the callee of an open or abandoned call has taken longer than those waits.
The tester suggested such an exception for the first rule too. It would miss a payment that is answered during the release.

| Orders confirmed without a seat, on real binaries | Before | After |
| --- | --- | --- |
| The hold or the release waits for a slot | 12 of 12 | 0 of 12 |
| 60 busy loops on the cluster's two cores | 5 of 18 | 0 of 18 |

**Cost.** A timeout that a wait for a CPU or for pages has caused is saved if the handler also has a longer call open.

**Tests.** `TestStallOfAnotherCallDoesNotRepeatATimeoutError`, `TestSlowCalleeExplainsATimeoutBetterThanAShorterWait` and `TestUnansweredTimeIsThatOfAnAbandonedCall`.

## Open

Every other rerun after the release has the same effect: the host dies, the payment's wait was mostly a stall, or the timeout was of an outside server on a saturated host. The platform cannot know that one call undoes another.
It could replay the timeout, but would have to commit each abandonment before the run's next call, and a platform's stall would then be the order's answer for good. It does not see a timer that leaves the call open. That was not built.
`TestRerunDoesNotConfirmWhatAnEarlierRunHasUndone` is the known failure.
