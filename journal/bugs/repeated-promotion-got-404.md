# The repeat of an applied promotion or alias change got 404

Found by an independent tester (a model) of request histories. It took only that the version was retired, or the function deleted, before the retry.

**Cause.** The gateway read the version in order to preseed it, and passed on the error of that read before the catalog could return the saved answer.

**Fix.** A version that is not found only skips the preseeding, and the commit decides. The other native changes read nothing before the catalog has looked for a saved answer.

**Test.** `TestManagementRequestIsOneChange`.
