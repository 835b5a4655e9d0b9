# A handler that read a prefix of an answer lost its next identical call

**Found by** an independent tester (a model) of [the new receipts](retry-after-an-unread-answer.md). It was never released.

**Symptom.** boto3 read 260,000 bytes of each long answer, and closed it. In 81 of 150 orders, one of three identical calls got the earlier answer and never ran, without any fault.

**Cause.** The reader's buffer took the rest of the host's first write before the second had arrived. That position counted as a timeout. I had known of this case, and guessed that it was rare.

**Fix.** The end of a write counts only if no write has followed it within 0.1 s, because no read can have timed out otherwise. The script then lost 0 of 150.

A second tester then paused the hosts, and 73 of 172 such orders lost a call, because the stall went on after the client had closed. It now ends at the client's FIN, which the kernel dates. A reader that stops at that position and keeps its connection open through a stall can still lose a call.

**Tests.** `TestAnswerCountsIfItsClientStopsAtTheEndOfAWriteThatNoStallFollows` and `TestAnswerCountsIfItsClientHasClosedBeforeAStall`.
