# Stores could not apply the last release's log

**Found by** an independent tester (a model) of the operator's tools, before the change was released.

**Symptom.** After an upgrade from 21284de under load, stores exited at every start with "a command that this binary cannot apply".

**Cause.** The ledger's `Retry` command had been folded into `Move` and removed while 21284de still counted as unreleased. No upgrade test began from it.

**Fix.** The command is applied again, as the equal `Move`. Every upgrade test now includes 21284de.

**Tests.** `TestCommandsOfAReleaseHaveTheSameEffectHere` with a retry, a replay and a scoped token's changes, and
`TestInterruptedCallerAndWaitingRetryKeepTheirCalls`. **Cost:** about 20 s more in CI.
