# Concurrent alias calls undid each other

Found by an independent tester (a model) of the clients. An update of only the description moved an alias back to old code, a deleted alias ran again, and two creations both succeeded.

**Cause.** Each call read the alias, and set it later without a condition.

**Fix.** Each call is [one conditional command](../management-edits.md). As on Lambda, `CreateAlias` now conflicts with any alias of that name, also one of the same version; a retry is known by its change ID.

**Test.** `TestManagementCallsAreLinearizable`.
