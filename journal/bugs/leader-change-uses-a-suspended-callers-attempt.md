# A change of the leader used an attempt of a suspended caller

**Found by** making `TestSimulationOfCalls` count attempts itself. It had copied the exempt attempts from the record, and had excused
`Platform.AttemptsExhausted` in every seed with faults. With its own count, 11 of 14 scenarios failed in their first seed.

**Symptom.** A caller whose shard changed its leader during each of six waits saved `Platform.AttemptsExhausted`, although no run was lost.
From the fifth, an error of its own timer became final.

**Cause.** A suspension uses an attempt, and the move that ends it returns that. Only the leader that had suspended the caller knew that one was owed.

**Fix.** The record says so. The attempt is kept only if the suspending leader's first poll finds every call answered, which bounds a loop of runs that never wait.
Making the suspension itself exempt was rejected: the charge for such a loop would need a second increment of `attempt`, which `Burst-Attempt` shows.

**Tests.** The simulator counts the hosts that it killed, the platform errors that it injected and the polls that it answered, and checks every start against them.
It also decides by itself which invocations count against a cap. `TestOutageUsesNoAttemptOfARecursiveFunctionAtItsOwnCap` is the direct case.

| Planted bug | Caught by |
| --- | --- |
| The bug above | Both tests, and `TestCallersAtAStalledCapRunTwiceWhateverTheCallGraph` |
| A move returns two attempts | `TestSimulationOfCalls` |
| `HoldsToken` is false for a record that waits for a slot | `TestSimulation`, seed 2 |
| `Accept` reports a new result | `TestLedgerMatchesSpecification` |
