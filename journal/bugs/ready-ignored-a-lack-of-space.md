# `burst ready` passed for a function that was refused for lack of space

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With a full `--result-quota`, the command printed that 63 sandboxes could start, and 20 of 20 invocations got 429.

**Cause.** Of a shard's checks it knew only the pause and the cap.

**Fix.** The gateway asks one shard for the function's shortage, by the function that admission calls. A shard that does not answer, or is of ebdd70f1, reports none.

**Test.** `TestResultQuotaRefusesOnlyNewIDs`.
