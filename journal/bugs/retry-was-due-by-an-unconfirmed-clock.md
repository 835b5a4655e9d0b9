# A retry was due by an unconfirmed clock

**Found by** an independent tester (a model) of the fix for [a clock before its first sample](clock-before-its-first-sample.md).

**How it showed.** One store was down, and the others restarted, one of them 30 min ahead. Events failed before the third returned, and 12 of 24 retries with a delay of 3 s had not run 25 s after the recovery.

**Cause.** The wait for a retry checked that the clock was confirmed, but the command that stores its due time did not.

**Fix.** Such a retry stores a due time that means "unknown", and each leader waits for its whole delay on the monotonic clock.
Holding the host's report instead would keep the run's permit from synchronous requests. Bounding the wait by the delay covers only a clock that is ahead.

**Test.** `TestRetryOfAFailureUnderAnUnconfirmedClockKeepsItsDelay`.

**Cost.** Each change of the leader starts that delay again, as does the end of a pause that has interrupted the retry's run. A leader of the previous release runs such a retry at once.
