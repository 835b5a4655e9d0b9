# A client's retry after a restore charged under a second key

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A backup lacked 5 orders that had charged. After the restore the client sent them again under their IDs, and each call reached the payment service under another key.

**Cause.** A call's ID included the arrival time of the root of its chain, which a second acceptance changes.

**Fix.** The hash of the caller's event replaces that time. Chains of calls that an earlier release began keep their IDs, and so this bug.

**Test.** `TestSecondAcceptanceKeepsTheIDsOfItsCallsOnlyInTheSameChain` failed without the fix.

**Cost.** 35 bytes in each message that starts a run. The hash alone made [the second use of an expired ID skip its calls](calls-of-a-reused-id.md). The fix of that keeps the IDs across most restores, but not all.
