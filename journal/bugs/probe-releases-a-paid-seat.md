# A rerun timed out on a withheld answer, and released a paid seat

**Status.** Fixed, for timers that leave the request open only by [a later design](../repeating-the-wait.md). [A rerun that computes for longer](slower-rerun-meets-a-timer.md) is still open.

**Found by** an independent tester (a model).

**Symptom.** A handler ran two queries beside its payment, which had a timeout of 1 s. After a lost host, 6 of 6 charged and ticketed orders released their seats.

**Cause.** The rerun's second query came too early to match its recorded age. The host withheld the answer for over a second to probe for a timer, which expired the handler's own. The release then passed as the missing query.

**Fix.** A write that the rerun has already made ends the probe at its recorded age. A reaction to a probe is held, and the handler restarts without that probe. [The decision](../replay-without-causing-timeouts.md) has the options and the open case.

**Tests.** `TestTimeoutThatAProbeHasCausedHasNoEffect`, `TestProbeEndsOnceTheRunHasMadeTheWriteEarlier`, `TestRestartRunsTheHandlerAgainWithinItsAttempt`, and `timedHandlers` in `TestNoResultContradictsARecordedCall`.
