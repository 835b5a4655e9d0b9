# After an upgrade, a replay charges once for each failed try of a nested call (open)

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** On 8b4118d, `checkout` called `order`, which called `payment`, and all retries finished. After the upgrade, `burst replay payment --failed` charged a paid order again, and an unpaid one three times.

**Cause.** That release derives a series from the caller's invocation ID, so each try of `order` gives `payment` another series. The [search for a later try](replay-of-an-earlier-releases-call.md) covers only the failed try's own.

**Fix.** None was attempted: it was found too late to test one. Comparing the events of such tries may work, but two orders can have equal events.

**Test.** `TestLaterTryOfAnEarlierReleasesNestedCallIsFound` is expected to fail. It covers only the search, and its fake shard holds no events, which a fix would need.
