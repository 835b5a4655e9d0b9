# An alias's URL kept a removed CORS origin

Found by an independent tester (a model) of the clients. After `burst update --cors-origin`, requests to `/fn/shop:live/` still allowed the old origin with credentials, until that gateway
got a preflight or a request without the alias. The repeat of a completed `Idempotency-Key` did the same.

**Cause.** A gateway renews its cached settings when a result has a newer generation. That was the generation of the version that had run, while the settings are the current version's.

**Fix.** In its answer to a URL's request, the shard reports the current version's generation. It reuses the field, so gateways of the previous release are right too, and nothing stored changes.

While stores of the release remained, another tester (a model) still got outdated settings in 4 of 2,356 requests. Until `burst finalize`, a gateway therefore reads the settings again after each result
that may be another version's than the current one. That costs such a request one round trip to a store.

**Tests.** `TestCORSFollowsTheCurrentVersionWhicheverVersionRan` and `TestURLOfAnAliasFollowsCORSSettingsWhileTheStoresAreNotUpgraded`.
