# The URL of an alias could not be created again after `burst update --url off`

Found by an independent tester (a model) of the fixes to the clients. Both URLs were reported as absent, but once the function's was created again, the alias's got `ResourceConflictException`. The previous release accepted it.

**Cause.** The native API closes a URL without removing the labels of its aliases. That was harmless until a creation began to refuse a URL that exists.

**Fix.** Creating the function's URL removes those labels in the same edit. Before finalization, its repeat has other labels to remove than its first try, as that of a deletion has, and is treated alike.

**Test.** `TestManagementRequestIsOneChange` and `TestLambdaManagementWorksBeforeTheUpgradeIsFinalized`.
