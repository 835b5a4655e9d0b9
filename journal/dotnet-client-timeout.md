# AWS's .NET client fails in a snapshot that is older than its HTTP timeout

Open; no fix was attempted, for lack of time. Found by an independent tester (a model) of the clients. 18cb0f2 has it too.

**Symptom.** With the client's timeout of 12 hours lowered to 15 or 20 s, 36 of 40 later copies saved `TaskCanceledException` before any handler ran.

**Cause, from reading.** A copy's clock has advanced by the snapshot's age, so the timer of the pending poll expires before its reply is read.

**Test.** None yet.
