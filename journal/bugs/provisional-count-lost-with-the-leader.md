# A change of leader reset the count of provisional failures

**Found by** an independent tester (a model).

**Symptom.** A handler's own error after lost time may occur five times. With one store killed between its runs, it occurred eight times for each invocation that the store had led.

**Cause.** A provisional failure was committed as an exempt attempt like any other, and only the leader's memory told them apart. A new leader sent all as exempt, so the host counted from 1 again.

**Fix.** From cluster version 8 the record counts them. Until `burst finalize` the count stays in the leader's memory.

**Test.** `TestBoundOfProvisionalFailuresSurvivesChangesOfTheLeader`.
