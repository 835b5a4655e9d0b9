# A pause of the host was saved as the function's error

Found by an independent tester (a model) of functions. A pause of 1.4 s made a handler's socket timeout of 1 s expire, while the
reply waited in the host's relay. A pause of 1 s made a handler that watches its deadline give up.

**Cause.** Only an error after the function's deadline ran again, and only if the platform had taken a tenth of the timeout.

**Fix.** An error runs again if pauses of 250 ms or more, or a suspension, overlapped the run. Shorter gaps do not count, because a
busy machine has them all the time. From the fifth attempt on the error is saved, so that a host that pauses often does not hide a
real error behind `Platform.AttemptsExhausted`.

**Test.** `TestErrorAfterAPauseOfTheHostIsNotSaved`. Both of the tester's cases pass. **Cost.** A real error during a pause repeats
the handler. A timer that a shorter pause makes expire is still saved.
