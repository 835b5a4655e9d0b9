# A late try of a management call took effect after its answer

Found by an independent tester (a model) of the clients. An `UpdateAlias` that had got 404 moved the alias once its version was published, and a deletion that had found no URL closed a later one.

**Cause.** Refusals and skipped steps came before the change had an ID, so nothing was saved under the key that the tries share.

**Fix.** The ID comes first, and every outcome is saved by [one conditional command](../management-edits.md). The same search found that 412 was never saved as a refusal; it is now.

**Test.** `TestManagementCallsAreLinearizable`.
