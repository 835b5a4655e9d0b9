# A retry charged again under another ID after a lost run

**Found by** an independent tester (a model) of the change to calls' identities.

**Symptom.** An `Event` caller charged and lost its host. Its rerun failed before that call, and the retry came after the charge's result had expired. 4 of 4 orders were
charged under a second ID.

**Cause.** Only a run that reports a failure adds its IDs to the record, so the lost run's call looked like one that was never made.

**Fix.** A rerun marks its round in that list. All later rounds continue that round's sequence of IDs, from the first that no shard knows.
The mark counts only from the next round, because a rerun must derive the IDs that the run before it did.

A first fix chose the round for each call. An independent tester (a model) of it got three charges for two calls, with nothing expired: the rounds were mixed,
and the next one read past a success. The property test then drew a lost run and expiry only apart; it now draws them together.
With two lost runs and expiry, the same tester got the ID of a failed call again, so the list also marks the failures that a run has seen. Another tester then showed that a
rerun skipped its own round's failure and paid twice, so only marked failures are skipped in such a sequence.

**Tests.** `TestCalleeSucceedsOncePerNeededCall`, `TestRetryKeepsTheIDOfAnExpiredCallOfALostRun`, `TestRerunOfARetryKeepsTheIDsOfItsRound`. The tester's case now charges 0 of 4 twice.

**Cost.** In such a retry, a failure that only a lost run saw costs one more retry, or runs again under the same ID once it has expired.

## An ID that no run has had an answer to

An independent tester (a model) of the core showed two more cases.

| Case | Cause | Fix |
| --- | --- | --- |
| A retry reused an ID that no shard had accepted. It failed, the next call charged, and the host died. The rerun skipped the failure and charged again: 3 of 6 orders. | The plan depended on a failure that its own round had caused. | A run after a lost one asks whether the lost run's own IDs begin at that index, which shows what it decided. |
| A call succeeded, expired, and failed once when it was repeated. The next retry used a new ID: 4 of 4. | The record did not tell a success from an unanswered call. | It marks successes, whose IDs are never given up. |

Always reusing an unanswered ID would have been simpler, but a caller that times out just before its callee would then lose one of its two retries to the saved failure.
A continued round also looks past as many unknown IDs as it has skipped failures, because the lost run may have begun after them.

`TestRerunGetsTheFailureOfAnIDThatItsLostRunReused`, `TestRerunSkipsTheFailureThatItsLostRunSkipped` and `TestCallThatHasSucceededKeepsItsIDAfterALaterFailure` failed without the fixes.
`TestRerunsOfRetriesSucceedOncePerNeededCall` draws such histories, but needs more than its default 100 to find the first case.

The marks add up to 60 kB to a retry's record. A retry gets the saved failure of a call that once succeeded until that expires. A success that no reporting run saw, and
that has expired, cannot be told from a call that was never accepted, so its ID is still given up if its repeat fails.
`TestCallWithAnUnseenSuccessKeepsItsIDAfterItsRepeatFails` showed that, and [one request ID for all tries](charge-of-a-failed-callee.md) fixed it.
