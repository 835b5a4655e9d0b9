# A rollback after a settings-only update replaced the code

**Found by** three independent testers (models): of the checkout, the clients and the operator's tools.

**How it showed.** After two deploys and `burst update --max-concurrency`, `burst rollback --dry-run` showed only the cap
being removed. The real command made the first version current, with its retired secrets.

**Cause.** The client listed the versions and named the second, a leftover from before change IDs, so the catalog never
applied its own rule. A restore had the same effect with any client: it dropped the settings that a rollback returns to,
because they might have reopened a URL.

**Fix.** The client leaves the target to the catalog. A restore keeps those settings, and passes their URL through the same
filter as the URL of every version.

**Tests.** `TestRollbackLeavesTheTargetToTheCatalog`, `TestRollbackAfterARestoreUndoesTheLastUpdate`, and the end of
`TestChangesStayWithinTheirLimitsAndTheirIDs`. All three testers' cases pass. It costs nothing.
