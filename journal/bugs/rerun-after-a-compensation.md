# A rerun confirmed an order whose seat the first run had released

**Found by** an independent tester (a model) of the core.

**Symptom.** A shop holds a seat, times out after 2 s on a payment that takes 3 s, releases the seat and raises. The host discarded that right error. The rerun got the saved results of the hold and the payment, and saved "confirmed".

**Cause.** Two rules blamed the platform for any error that mentioned a timeout: after 250 ms of stalls of any calls, even of the release, and after 250 ms of waits for a CPU and pages.

**Fix.** [The first rule](timeout-before-a-stalled-call-is-answered.md) is undone. The second no longer applies to a run that has made a call, and its wait for a CPU does not explain an error near the deadline either.

The first version exempted a run only if the callee of an unanswered call had taken longer than those waits. It confirmed 0 of 12 orders after a wait for a slot (12 before) and 0 of 18 beside busy loops (5 before).
Another tester (a model) still got 30 of 30 with a payment that is answered during the release, or with longer waits for a CPU. It also saved platform timeouts beside one healthy open call, in 22 of 24 runs.

The second version exempted runs with two or more calls, and confirmed none of 36 orders with those triggers. A third tester (a model) got 24 of 24 with one call that the handler voids at an outside server,
and 12 of 12 through the rule for deadlines, which still counted the wait for a CPU.

With the final rule, 2 of 48 orders with those triggers were confirmed on real binaries. Both were rerun because their payment had mostly waited for the platform, which is open.

**Cost.** A handler that has made a call saves a timeout that a wait for a CPU or for pages has caused, as at 80ae328 (`TestTimeoutErrorAfterACallAndALongWaitForPagesIsNotSaved`, a known failure).

**Tests.** `TestStallOfAnotherCallDoesNotRepeatATimeoutError`, `TestWaitForPagesRepeatsNoRunThatMayHaveUndoneACall`, `TestWaitForACPURepeatsNoRunThatMayHaveUndoneACall` and `TestOnlyAPauseRepeatsARunThatMayHaveUndoneACall`.

## Open

Every other rerun after the release has the same effect: the host dies or pauses, the payment's wait was mostly a stall, or stalls have pushed the error near the deadline (24 of 24 orders with `--timeout 3s`).
So has an asynchronous retry (6 of 6). 80ae328 does the same, except that a callee's wait for a CPU was no stall there. A second reader (a model) found that difference in the code. The platform cannot know that one call undoes another.
It could replay the timeout, but would have to commit each abandonment before the run's next call, and a platform's stall would then be the order's answer for good. It does not see a timer that leaves the call open. That was not built.
`TestRerunDoesNotConfirmWhatAnEarlierRunHasUndone` is the known failure.
