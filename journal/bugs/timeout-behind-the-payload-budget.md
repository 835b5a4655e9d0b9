# A caller's own timeout was saved as Platform.AttemptsExhausted

**Found by** an independent tester (a model) of the core, in the fix of [the payload budget](payload-budget-of-calls.md).

**Symptom.** A caller with a timeout of 3 s made six parallel calls of 5 MB to a callee that hung. It ran six times, for 63 s each.

**Cause.** The wait for the budget was a stall from its start, although it then consisted of the callees' own time.

**Fix.** That wait becomes a stall only when the call gets its budget. Calls that end in time keep extending the timeout, and calls that hang do not. Counting only the holders' stalls would have brought back the timeouts of large fan-outs.

**Test.** `TestWaitBehindCallsThatDoNotEndIsTheCallersTime` failed without the fix.

**Cost.** None known.
