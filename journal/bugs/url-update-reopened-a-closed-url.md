# A change of CORS reopened a closed URL

Found by an independent tester (a model) of the clients. After an acknowledged deletion or restriction of a URL, anonymous requests got 200 in about 30% of the rounds in which `UpdateFunctionUrlConfig` ran beside it.

**Cause.** The update checked that the URL was public, then got its change ID, and wrote `url: public` over whatever was current.

**Fix.** The check and the write are [one conditional command](../management-edits.md).

**Test.** `TestManagementCallsAreLinearizable`, and `TestEditAppliesOnlyToTheRevisionThatWasRead`.
