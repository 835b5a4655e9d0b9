# An alias's URL replaced the function's CORS settings unseen

Found by an independent tester (a model) of the clients. The alias's origin stayed allowed after its URL was deleted, and `GetFunctionUrlConfig` went on reporting the function's old origin.

**Cause.** A function has one setting, which each URL overwrote, and each qualifier had a label with what had been sent, which alone was reported.

**Fix.** An alias's URL changes no setting, and a `Cors` that differs from the function's is refused with the remedy. Reports follow the version's settings. The label is reported only while it means the same,
because Terraform compares `MaxAge` and the spelling with its own. The project's OpenTofu example had relied on the overwrite, and now gives both URLs one `cors` block.

**Test.** `TestManagementRequestIsOneChange`.
