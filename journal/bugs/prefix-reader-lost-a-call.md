# A handler that read a prefix of an answer lost its next identical call

**Found by** an independent tester (a model) of [the new receipts](retry-after-an-unread-answer.md). It was never released.

**Symptom.** boto3 read 260,000 bytes of each long answer, and closed it. In 81 of 150 orders, one of three identical calls got the earlier answer and never ran, without any fault.

**Cause.** The reader's buffer took the rest of the host's first write before the second had arrived. That position counted as a timeout. I had known of this case, and guessed that it was rare.

**Fix.** The end of a write counts only if no write has followed it within 0.1 s, because no read can have timed out otherwise. The script then lost 0 of 150.

A second tester then paused the hosts, and 73 of 172 such orders lost a call, because the stall went on after the client had closed. It now ends at the client's FIN, which the kernel dates.

**The rest.** A reader that stopped at that position and kept its connection open through a stall still lost a call: 28 of 111 orders, with 0.2 s between the read and the close. By reading, so did a reader of the status whose answer the host
aborted for lack of a part. Each shows the host the same bytes and times as a client that has failed in the body, so the host no longer guesses. The next identical call ends the run, which restarts from the snapshot within its attempt and
gets the same answer, usually without a stall. The fifth such run saves `Platform.ReplayDiverged` with the cause. The same orders then lost 0 of 111, and those with real timeouts ran no call twice in 111, with 475 errors of the SDK.

| Option | Verdict |
| --- | --- |
| Refuse the next identical call | The handler would see an error that the platform has invented, and [could release a paid seat](../wait-of-a-diverged-run.md). A retry loop would never succeed. |
| Write the whole answer at once | The socket takes only a few MB, so the case would be rarer and remain. The first byte would come later. |
| An urgent byte at the end of each write, which only a further read consumes | Python polls before it reads, and that byte does not make a socket readable. By argument only. |
| **Restart the run** | Chosen. It needs no guess, and uses the restart that probes already have. |

**Cost.** A retry after a real timeout within such an answer used to join its call at once, and now costs a restart, which resends the handler's network requests. If the handler has made a call or a write between the two identical calls,
the restart can diverge, which is an explicit error. A timeout before the first byte, and the SDKs that read whole answers, join as before.

A third tester (a model) showed that cost: a handler wrote after the head of 6 MB, timed out in a pause, reported that by a call, and retried. 4 of 4 restarts omitted the report and diverged, where the retry used to join.
The error now names the stall. It stays, because the guess lost calls silently. Recording the answer as unread in spite of the write was not built: the restart would withhold it, and could time out a reader of a prefix whose write had acted on it.
`TestRetryAfterACallThatReportsATimeoutInTheBodySucceeds` is the expected failure.

**Tests.** `TestAnswerCountsIfItsClientStopsAtTheEndOfAWriteThatNoStallFollows`, `TestAnswerCountsIfItsClientHasClosedBeforeAStall`, `TestStallCountsFromTheMinimumTimeout`, `TestCallThatMayBeARetryOrANewCallRestartsTheRun`,
`TestCallThatIsAmbiguousInEveryRestartSavesAnError` and `TestCallAfterAnAbortedAnswerRestartsTheRun`.
