# A draining host took no call of its own runs

Two independent testers (models) each found one half. After SIGTERM, a handler of 3 s that called another function held its host for 70 s, its timeout and a
minute, beside free slots. It was then killed and ran again. It took either no other working host, or other hosts that were full of long runs without calls.

**Causes.** A cell's summary had neither the slots nor the CPU features of draining hosts, so no store asked a cell that had only those. And the scheduler used
a draining host only if *callers* filled the others. It assumed that any other run ends soon, but one may last 15 minutes.

**Fix.** The summary lists draining hosts separately, and an accepted call that finds no free slot may go to such a cell. A draining host takes a call that has
no other room if one of its runs may call that function. Taking every call was rejected: in a saturated cluster the host would never empty.
A callee near its cap goes to such a cell after its home cell has refused; the first version of the fix missed that.

**Limits.** A scheduler knows which functions a host runs, but not which run made a call. A recursive function under lasting saturation can therefore prolong a drain.

**Test.** `TestDrainingHostTakesTheCallsOfItsOwnRuns`.
