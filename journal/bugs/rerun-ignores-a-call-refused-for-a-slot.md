# A full cell used all attempts of a caller whose call was refused

**Found by** an independent tester (a model) of [delayed reruns](caller-of-a-callee-that-cannot-start.md).

**Symptom.** Another function held the slots for 45 s. Callers with a call timeout of 2 s saved `Platform.AttemptsExhausted`: 2 of 6 if the callee had both a cap and `--allow-invoke`, and 6 of 6 if over 64 calls waited in a shard.

**Cause.** Such calls are refused without a slot, but a probe ended before placement and reported no wait.

**Fix.** A probe for such a call asks the scheduler and cancels its reservation. A refusal has `WAIT_CAUSE_SLOT`, which delays the rerun for up to an hour.
The waiting run has no slot, and callers that wait for it or for its token free theirs after a stall of a minute.

**Tests.** `TestProbeNamesTheWaitForASlotAndKeepsNoSlot`, `TestCallThatIsRefusedForASlotDelaysTheRerun`.

**Cost.** Up to seven placement requests a second for each such caller, about as many as its refused call makes.
