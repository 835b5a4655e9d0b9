# One long outage of the origin used all attempts of a caller that waited at a cap

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** S3 answered 503 for chunks of a callee with `--max-concurrency 1`. Of three orders, two saved `Platform.AttemptsExhausted` after 385 s. They were not charged.

**Cause.** The held callee keeps its token, so the other callers were refused at the cap and ran again every minute. A [rerun was delayed](caller-in-a-long-origin-outage.md) only for a callee that has a host, and a refused call has no invocation.

| Option | Verdict |
| --- | --- |
| The host goes on submitting the call | On paper: it would run a call that the rerun may never make. |
| A read reports whether a holder is stalled | On paper: other shards' verdicts arrive only with requests for tokens, and a busy cap can always have a stalled holder while calls get through. |
| **A probe passes through admission, and returns any token that it gets** | Built. It also covers a wait for space. |

**Fix.** The [rerun waits](caller-of-a-callee-that-cannot-start.md) until a probe gets a token, or the holders have run without a stall for the caller's timeout.

**Tests.** `TestCallAtAStalledCapDelaysTheRerun` and `TestProbeNamesTheWaitAtACapAndKeepsNoToken`. A test with a paused process was dropped: the lease ends that stall so soon that it passed without the fix.

**Cost.** Up to 13 requests a second for each waiting caller. One optional field and one enum value between nodes.

**Left.** A waiting run is itself a stalled holder of its own function's cap. If the callee can call the caller, the two could wait for each other, so the shard tells that caller not to wait, and it uses its attempts as before
(`TestProbeOfARecursiveFunctionNamesTheStallAtItsOwnCap`, an expected failure). Reporting a waiting run as a running one would avoid that deadlock, but outer callers would then save `Sandbox.Timeout`; telling the cases apart needs deadlock detection across shards.
The shard knows only the current versions' callees, so every wait at a cap also ends after an hour, and an outage of six hours still uses all attempts.
