# An alias reported the ID of a published version as `ExecutedVersion`

Found by an independent tester (a model) of the fixes to the clients. The version had been tried by its ID, and was then published and given the alias.

**Cause.** A gateway remembers for 10 s that a version has no number.

**Fix.** It remembers that for each qualifier. A qualifier that is in use before the publication still reports the ID until the next lookup, because the alternative is a request to the catalog for every invocation of an unpublished version.

**Test.** `TestAliasGetsTheNumberOfAVersionThatWasInvokedBeforeItsPublication`.
