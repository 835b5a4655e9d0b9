# A timer that expired as its call was sent went unrecorded

**Found by** an independent tester (a model): on starved cores, 1 of 30 cold first runs released its seat, and its rerun confirmed the order.

**Cause.** A write counted as a timer's only once its call had been in the host for 0.1 s. A cold SDK can take the whole timer to send the call, so the release came within that time, or before the call.

**Fix.** The 0.1 s now count from the last reply or answer, before which no timer on the call can have begun. Such a write before the call is recorded with the call, in the same commit. A rerun also withholds an answer while it lacks an earlier call of another function.
With a cold SDK, these rules take the simulated confirmations of a visible release from 829 to 168 in 40,000.

**What remains.** A host that is lost between the write and the call has recorded nothing. Only a commit before every write would change that.

**Test.** `TestTimerThatExpiresAsItsCallIsSentIsReplayed`, whose four cases had 51 to 110 wrong results in 200.
