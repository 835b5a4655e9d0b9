# After an upgrade, a replay charged once for each failed try of a call

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** Orders finished on 8b4118d. After the upgrade, `burst replay payment --failed` charged a paid order again, and an unpaid one three times.

**Cause.** That release saved no request ID with a failed call, so each try was replayed as an independent invocation.

**Fix.** Its IDs contain the series, the caller's round and an index. The gateway looks up the IDs that a later try can have, and answers with that try if it exists. Only the last try is submitted again.

**Options.** Refusing all such replays would have left unpaid orders without one.

**Test.** `TestLaterTryOfAnEarlierReleasesCallIsFound` covers the lookup. The tester's script, which runs both releases, failed without the fix.

**Cost.** Up to 17 reads for the first index of a series, and 16 more for each further one. The replay has a new ID, so a caller whose retry is still to come does not join it. If a later try [may have expired](replay-after-a-longer-retention.md), the replay is refused.
