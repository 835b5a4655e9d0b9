# A version's origin reads grew with each rollback and each restart of the stores

**Found by** independent testers (models) of the known issues and of the changed promises, by reading. Both cases had been written down as limits of promise 4.

**How it showed.** On hosts with full disks, each rollback read about a quarter of a version again. In a fleet of over 16 hosts whose recent searches were empty, each restart of the stores read nearly all of it again: 4.6x after five.

**Cause.** No host had to keep a replaced version, and a host could skip the search that a restarted store demands. Neither rule looked at what the version had already cost.

**Fix.** [From 1.5x on](../origin-read-budget.md#a-version-that-has-used-half-of-its-bound-is-protected), two hosts keep the version while it is retained, and no search for it is skipped.

**Cost.** Such a version displaces ordinary copies on two hosts, and its first reads after a restart take one more round trip and a search.

**Tests.** `TestOriginBoundHoldsOverRestartsOfTheStores`, `TestHomeHostsStoreARereadVersionUntilItIsDropped` and `TestRereadVersionsAreTheReplacedOnesThatTheOriginNames`.
