# Cancelling a deep queue made other functions' requests fail

Found by an independent tester (a model) of limits. While the errors of 240,000 cancelled or expired events were saved, 160 of 160 requests of another function got 503.

**Cause.** Each partition kept 128 errors in flight in a closed loop, 1,536 in a cluster for each function, and every arrival committed behind them.

**Fix.** A shard has at most 8 in flight for all functions together, and fewer with large events, which the command copies. Beside synchronous requests, the errors of events are also paced by processor time.
They have a rate of their own, which never falls below that of the submits. With the rate of starts, a busy store would only ever have expired its events, because none starts behind an expired one.

**Cost.** The errors take longer to appear, down to 100 a second and store while other work keeps its processors over half busy. The cancellation itself still takes effect at once.

**Tests.** `TestErrorsOfBacklogsArePacedAndFewAtATime` and `TestErrorsOfEventsFollowTheProcessorsAndOutpaceSubmits`.
