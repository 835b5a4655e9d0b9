# Copies shared the `authkey` of `multiprocessing`

**Found by** an independent tester (a model), who compared copies of functions with over 40 libraries.

**Cause.** The module draws the key at its import, and draws in imports of the standard library count as harmless. A handler that uses the key as a secret or an identity had the same one in every copy.

**Fix.** Each copy gets a new key, unless initialization has set one. A read of the first key during initialization is a draw, because a manager keeps it, and its proxies would then fail against a renewed one. If that draw is accepted, the key stays.
Making the import a barrier would have cost most functions their full snapshot.

**Tests.** `TestCopiesRenewTheKeyOfMultiprocessingUnlessItWasSet`, and "authkey" in `TestPythonDrawSelectsAnEarlySnapshotAndIsNamed`.
