# pino's times and a worker's were behind in an early copy

**Found by** an independent tester (a model). pino's `isoTimeNano`, and `timeOrigin + now()` in a worker, were behind by the snapshot's age.

**Cause.** An early copy's monotonic clock leaves that age out, so that no timeout expires. pino was listed as harmless, but `lib/time.js` saves both clocks at import. The bootstrap corrected `timeOrigin` only in the main thread.

**Fix.** Only pino's read of the process ID stays harmless. Workers of an early copy correct their `timeOrigin` too. Adding the age to `hrtime` would have kept every such pair right, but expired the deadlines of initialization.

**Cost.** An early snapshot now precedes the import of pino, so each sandbox runs what follows it. That was not timed.

**Test.** `TestTimesFromTheMonotonicClockAreCurrentInAnEarlyCopy` fails without the fix, and the tester's script passes.
