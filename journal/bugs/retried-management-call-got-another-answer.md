# The retry of a successful management call failed

Found by an independent tester (a model) of the clients. After a lost response and another change, the retry of `CreateAlias` got 409, and each retry of `PublishVersion` 500.

**Cause.** Each try derived its change and its answer from the present state.

**Fix.** The answer is saved by [one conditional command](../management-edits.md), and a later try gets it whatever it has planned.

**Test.** `TestManagementRequestIsOneChange`, and `TestManagementCallsAreLinearizable`.
