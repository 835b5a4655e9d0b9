# Caps that were exceeded, and retries that starved at them

## How it showed

Independent testers (models) of the checkout, the stores and request histories found these cases.

| Case | Cause | Fix |
| --- | --- | --- |
| With 20 unfinished invocations, a first cap of 5 admitted 5 more. | Only admissions under a cap took tokens. | Each shard declares them to the cap's owner before it acknowledges the change. The owner then withdraws its earlier grants. |
| Each failover let retries exceed a first cap further, from 3 to 10. | A new leader counted records by their own version's cap. | It counts by the current one too. |
| After a cap was lowered from 20 to 2, waiting retries still ran 20 at once. | A pool read the cap only for a new request. | It reads it whenever it serves waiters. |
| A due retry ran up to 41 s late, behind 293 arrivals. | A freed token went to its own shard's next arrival. | Retries and calls make urgent requests. Holders give up their next tokens, and the owner keeps those from arrivals. |
| Up to 8% of the requests within a cap got a 429 that named it. | A slow recall or commit was reported as the cap. | The owner says whether the tokens are in use. Otherwise the cause is `overload`. |

Gating every new owner on statements from all shards would have been simpler than declarations, but one shard without a leader would then stop a capped function after each failover.

## Tests

`TestFirstCapCountsUnfinishedInvocations` in `test/e2e`. In the coordinator: `TestNewLeaderDeclaresInvocationsFromBeforeTheCap`, `TestNewLeaderCountsARetryFromBeforeTheCap`,
`TestWaitingRetryFollowsTheRemovalOfItsCap`, `TestDueRetryGetsTheNextTokenOfAnyShard`, `TestRepeatedCallGetsTheNextTokenOfAnyShard` and `TestRefusalNamesTheCapOnlyIfItIsReached`.
The testers' cases were rerun. The last retry of twelve now runs 1.9 s after it is due, behind no arrival.

## Cost

A first cap takes one more commit for each shard that has invocations. A token kept for a call stays idle until the call is repeated, for up to 0.2 s. A request near a cap is still
refused if its token takes longer than half of the decision deadline.
