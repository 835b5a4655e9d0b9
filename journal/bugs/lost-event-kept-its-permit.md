# An invocation whose large event was lost kept its permit for ever

**Found by** an independent tester (a model), by reading. A test on separate processes then reproduced it.

**Symptom.** Every replica had lost the file of a queued event above 256 KiB. The invocation left the queue and never got a result. With `--max-concurrency 1`, no later event started in 2 minutes.

**Cause.** A failed read of the event counted as a release without an answer, which is repeated for as long as the host's epoch lasts.

**Fix.** Once every replica has answered that its file is missing or damaged, the invocation saves `Platform.AttemptsExhausted` with that cause. While one is silent, it still waits.
The type is the existing one for the platform's failures, which has an alert.

**Test.** `TestInvocationWhoseEventIsLostSavesAnErrorAndReturnsItsPermit`.
