# A rerun diverged when its SDK timed out before it had sent a call

**Status.** Fixed if a recorded call follows. Otherwise open.

**Found by** an independent tester (a model), as a lead.

**Symptom.** A Node.js handler gave an optional call 300 ms, went on without it, and paid. After a lost host on two shared cores, the cold SDK took longer than that to send the request. 10 of 12 paid orders saved `Platform.ReplayDiverged`.

**Cause.** A rerun had to repeat every recorded call, also one whose answer no run had seen.

**Fix.** A call that the earlier run had closed unanswered may be omitted, once the rerun has repeated a call that was recorded after that closure, and has tried no new one. Any later call of the same function undoes that, because it may be the omitted one,
late or with another payload. Without that guard, the model confirmed a released seat or charged twice in over half of its runs. A cache fill at first counted as the later call, although it precedes the omitted one, and a random provider then charged twice. The 12 orders were then all confirmed.

**Open.** Without such a later call, the rerun's next new call cannot be told from the omitted one with another provider, so it still diverges. So does a rerun that omits an answered call in this way, and its reaction over the network then passes unseen.
Running a diverged invocation again after lost time was not built: it could confirm what that reaction has undone.

**Tests.** `TestRerunMayOmitOnlyACallThatWasGivenUp`. `TestRerunMayOmitAnUnsentCallThatNoRecordedCallFollows` is an expected failure.
