# Retries were due by their leader's wall clock

**Found by** an independent tester (a model). With one store 30 minutes ahead and a change of leaders, 15 of 36 retries with a delay of 8 s had not run after 31 s, and 3 of 36 with a delay of 10 minutes ran within 11 s.

**Cause.** A retry's due time was written and read with the coordinator's local clock, which otherwise serves only for intervals. The simulation has one clock for both.

**Fix.** Both use cluster time, as does the rank of an invocation that yields its permit. A leader without [a confirmed clock](clock-before-its-first-sample.md) starts no retry's timer.

**Test.** `TestRetryIsDueByClusterTime`. Both of the tester's cases pass.
