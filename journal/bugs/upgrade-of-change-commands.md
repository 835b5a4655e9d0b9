# An upgrade undid acknowledged changes

**Found by** an independent tester (a model) of the operator's tools, in code that had not been released.

**How it showed.** If a scoped token had ever deployed, an upgrade from 21284de dropped the deploys and revocations in the end of
the catalog's log. A revoked token worked again, and a later deploy did not become current. A store that had lagged diverged.

**Cause.** The per-token expiry of change IDs took a row in the table of owners to mean that its new rules had begun. 21284de
wrote such rows too, so every change without one counted as expired. Its command that begins a change had also lost its writes to
that table, and the check of callees ran for old commands.

**Fix.** The old command writes what it wrote in 21284de. A counter, set by the first new command, switches the rules. That command
also gives every old ID an owner, so IDs from before the upgrade stay valid. A try with such an ID first causes the switch, because
no gateway checks callees any more.

**Tests.** `TestScopedChangesOfAnEarlierReleaseApplyAsTheyDid`, `TestChangesOfAnEarlierReleaseKeepTheirOrderAndTheirAnswers`.
The tester's three cases pass: all stores killed, one lagging, and a change that the release had refused.

**Cost.** Up to 65,536 small rows, written once.
