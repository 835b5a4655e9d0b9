# One long outage of the origin used all attempts of a caller

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** S3 answered 503 for 420 s for chunks that `payment` read. `payment` waited and succeeded, but its caller had saved `Platform.AttemptsExhausted` and sent no ticket.

**Cause.** A caller runs again after its calls have waited a minute, which uses an attempt. Nothing held its rerun, because its own version had no failed page.

**Fix.** A run that ends at that limit frees its slot, and is reported only once its callee's host no longer holds the callee without a running handler. It then counts as held for its own caller. A callee that waits for a slot or is unreachable delays nothing, because the rerun may end that wait.

**Options.** Exempting the wait from the limit would keep the callers' slots for the whole outage, and needs a new field between hosts.

**Test.** `TestRerunAtTheStallLimitWaitsForAHeldCallee` failed without the fix. `TestCalleeThatItsHostHoldsDelaysTheRerun` covers the condition, which a [later fix](caller-of-a-callee-that-cannot-start.md) has widened.

**Cost.** Two requests a second for each waiting caller. A caller whose callee is running when its minute ends still uses that attempt, so each level of a chain can cost its callers another one.
