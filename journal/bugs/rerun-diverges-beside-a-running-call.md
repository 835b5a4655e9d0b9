# A faster rerun diverged beside a call that was still running

**Status.** Fixed at cluster version 8.

**Found by** an independent tester (a model).

**Symptom.** A deterministic handler left a slow, optional call open, and made two queries. Its rerun's first query was faster, and it saved `Platform.ReplayDiverged`.

**Cause.** The second query came too early to match its recorded age. Only the call's answer, or a restart after a probe, would have excused it, and the callee had not finished.

**Fix.** When a handler ends without a withheld answer, the writes that it has made count as repeated. [The decision](../replay-without-causing-timeouts.md#after-a-second-test) has the numbers.

**Tests.** `TestRunThatEndsBesideARunningCallHasRepeatedItsEarlierWrite`.
