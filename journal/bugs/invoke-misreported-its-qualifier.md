# `Invoke` misreported its qualifier

Found by an independent tester (a model) of the clients. `ExecutedVersion` was a hash, where Lambda's model allows only `$LATEST` or a number, and a `DryRun` of a missing alias got 204.

**Cause.** Shards know no numbers, and a `DryRun` looked only for the function.

**Fix.** A `DryRun` resolves the qualifier, also a handler's. A gateway asks the catalog once for the number of each generation of a version. Results wait at most 1 s for that, and then carry the version ID,
because invocations must go on without the catalog. Sending the numbers to the shards would need no wait, but adds a field to every record and saved result, and to the journal of a handler's calls.

**Open.** A handler's call still gets the version ID. A lookup by its host could give a rerun another answer than the first run, so the number would have to be journaled.

**Test.** `TestInvocationOfAPublishedVersion` and `TestOnlyTheFirstResultsOfAVersionWaitForTheCatalog`. `TestHandlerGetsTheNumberOfTheVersionThatItCalled` is expected to fail.
