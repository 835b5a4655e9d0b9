# A next try forgot that an error was final, and charged for a released seat

**Found by** an independent tester (a model).

**Symptom.** A callee held a seat by a call, failed to charge over the network, released the seat by a call, and raised. In 9 of 9 orders a later try sent the charge again, without any fault.

**Cause.** There were three. A failure above 16 KiB was not recorded. It counted only while it was the last entry, and a try that filled a cache added one. And any earlier call that had timed out kept the error from being final.

**Fix.** A final failure is always recorded, shortened if necessary, and counts at any position. Later runs save it without calling the handler, and copy it to their own journal.
They used to run with their writes held, which had a fourth hole by reading: a handler that times out on its held charge repeats the release, and that lets the charge go.
A call that timed out or failed no longer prevents finality if the run has gone on without it.

**Cost.** A later try of an error above 16 KiB has its type and its first 2 KiB.

**Tests.** `TestFinalErrorOfAnySizeIsTheResultOfEveryLaterRun` and `TestFinalFailureOfAnEarlierRunIsSavedWithoutARun`.
