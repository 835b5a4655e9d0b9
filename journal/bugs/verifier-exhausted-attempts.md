# The verifier used up an invocation's attempts

**Found by** a model, in a control run for the verifier's power losses.

**Symptom.** `burst verify --fault-kinds all:kill --faults 12 --combine-roles --stores 6` reported 11 wrong answers, each `Platform.AttemptsExhausted`.

**Cause.** The cluster recovered so fast that the kills came every 2 to 4 s, and some handlers run for up to 6 s. The witness saw six runs of each of the 11, and each ended at a kill.
That error is the documented result. A power loss kills its nodes three times, which made it possible in a default run.

**Fix.** After four interruptions of hosts in a row, the schedule lets 12 s pass before the next. The checker is unchanged: excusing the error would hide attempts that the cluster wastes.

**Test.** `TestFaultsLeaveASlowHandlerAnAttempt`. The command above was run again, and had no wrong answer.

**Cost.** A run with many faults of hosts takes longer.
