# After an upgrade, a replay charged once for each failed try of a nested call

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** On 8b4118d, `checkout` called `order`, which called `payment`, and all retries finished. After the upgrade, `burst replay payment --failed` charged a paid order again, and an unpaid one three times.

**Cause.** That release derives a series from the caller's invocation ID, so each try of `order` gives `payment` another series. The [search for a later try](replay-of-an-earlier-releases-call.md) covered only the failed try's own.

**Fix.** Nothing stored relates the series, but the tries have one event. Every shard searches the function's unnamed calls for its hash. The replay gets 409, with the other ID and the remedy, unless every match is an earlier failure without a replay. So the last try of an unpaid order runs, and no try of a paid one.

**Options.** Answering with the match, as within a series, would report an unpaid order as paid if two orders have equal events. Refusing all calls of that release would leave unpaid orders without a replay.

**Test.** `TestReplayOfAReleasesNestedCallsChargesEachOrderOnce` runs both releases. `TestEqualCallCountsUnlessItIsAnEarlierFailureWithoutAReplay` and `TestLaterTryOfAnEarlierReleasesNestedCallIsFound` cover the store and the gateway. A script on real binaries charged 8 of 8 orders more than once before the fix, and each once after it.

**Cost.** Each such replay scans the function's call results, and needs every shard to answer within 10 s. Unrelated calls with equal events are refused too. Tries whose events differ are different calls, as everywhere, and a success that preceded the failure and has expired is not seen.
