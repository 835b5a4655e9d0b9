# A repeated `Invoke` with a version number got 404 in place of its result

Found by an independent tester (a model) of the clients. Five builds after a payment had run, its repeat under the same `DurableExecutionName` was told that the function did not exist.

**Cause.** The gateway resolved the number, and failed, before it asked the shard for the ID.

**Fix.** A number that has ended is submitted as it is. The shard answers a known ID, and refuses a new one as for an unknown alias.

**Test.** `TestInvocationOfAPublishedVersion`.
