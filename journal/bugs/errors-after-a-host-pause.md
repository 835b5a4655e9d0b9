# A pause of the host was saved as the function's error

Found by an independent tester (a model) of functions. A pause of 1.4 s made a handler's socket timeout of 1 s expire, while the
reply waited in the host's relay. A pause of 1 s made a handler that watches its deadline give up.

**Cause.** Only an error after the function's deadline ran again, and only if the platform had taken a tenth of the timeout.

**Fix.** An error runs again if pauses of 250 ms or more, or a suspension, overlapped the run. Shorter gaps do not count, because a
busy machine has them all the time. From the fifth attempt on the error is saved, so that a host that pauses often does not hide a
real error behind `Platform.AttemptsExhausted`.

**Test.** `TestErrorAfterAPauseOfTheHostIsNotSaved`. Both of the tester's cases pass. **Cost.** A real error during a pause repeats
the handler.

## Shorter pauses and later attempts

The tester's case with a socket timeout of 120 ms and a pause of the host's process for 170 ms saved 8 of 8 errors. Asynchronous retries
also counted as attempts, so a function with four of them had no protection in its last round.

| Option | Verdict |
| --- | --- |
| A lower threshold, or one relative to the run | A busy machine would repeat every real error and its side effects. Not built. |
| Only errors whose name says timeout | Misses caught errors, and repeats the real timeouts of a busy machine. Not built. |
| Hide the pause from the sandbox's clocks | A time namespace's offsets cannot change, and the wall clock has none. Impossible. |
| Evidence from the relay | Chosen. |

**Fix.** `TCP_INFO` tells when bytes reached the host and when the sandbox closed its socket. A failure is the platform's, [on its first four attempts](own-error-after-a-late-reply.md), if the
sandbox closed a connection whose bytes had waited 20 ms for the relay, or reset one without reading a reply that had. Bytes that wait for a slow
receiver do not count, so a healthy host never finds such evidence. Retries no longer count among the four attempts.

**Tests.** `TestErrorAfterADelayedConnectionIsSavedOnlyIfItRecurs` and `TestAsynchronousRetriesDoNotMakeAPauseTheFunctionsError` fail without it, and
`TestConnectionThatIsAbandonedWhileTheRelayDelaysItIsReported` checks the evidence. The case above saves 0 of 8 errors.

**Cost.** Two more system calls for each relayed read. A real error runs again if an overloaded host has delayed a reply that the handler left partly unread.

**Left.** A timer that expires without such a close leaves no trace: UDP, a connection that stays open or is still being made, and a request
that a TLS client follows with its closing alert. The rule of 250 ms and four attempts still applies there (`TestTimeoutThatAShortPauseCausesIsNotSaved`).

## An attempt with a lower threshold

A developer (a model) lowered the threshold to 50 ms and ran real clusters on 4 shared cores. The second case is a handler that sleeps for 0.5 s and raises its own error, on a host that is stopped for 150 ms after each second.

| Threshold | UDP timeouts that were saved, of 5 | Own errors that ran again, of 40, in three runs |
| --- | --- | --- |
| 250 ms | 5 | 0, 0, 0 |
| 50 ms | 0 | 36, 36, 36 |

It was not kept: it repeats the side effects of every failing handler, with or without a network, and a pause of 40 ms with a timeout of 30 ms would still be saved.

**No rule is exact.** One handler sends a metric over UDP, works for 100 ms and raises its own error. Another sends a query, waits 100 ms for the reply and raises the same error. If the host is paused meanwhile, it finds
one unsent datagram and one error from each. Running both again fails `TestOwnErrorLongAfterAPauseIsSavedAtOnce`'s requirement, and saving both fails this one's. A delayed UDP reply is better evidence than a
delayed request, and a rule for it alone would narrow the issue without closing it. That was not built.
