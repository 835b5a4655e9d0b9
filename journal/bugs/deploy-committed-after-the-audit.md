# A deploy could commit after the audit that let its stores leave

**Found by** a developer (a model), by reading [the check of a deploy's stores](rejoined-stores-lost-a-deploy.md). A test shows the missing order. No chunk was lost in a run: that needs one stalled commit during two drains.

**Cause.** The catalog's leader checks the list of stores, and then proposes the commit. A drain ends once each store has audited the catalog's versions under the new list.
A version between its check and its commit was in no audit, and had passed with the old list.

**Fix.** The list for an audit waits for the commits that have passed their check. Either the check sees the new stores, or the audit sees the version.

Putting the list of stores into the catalog's log would order them too, but needs a new command for each change of the directory.

**Cost.** An audit, every 5 s on each store, and a deploy can wait for one commit.

**Test.** `TestStoredVersionsAreNotListedWithoutADeployThatHasPassedItsCheck`.
