# A restore discarded CORS settings

**Found by** an independent tester (a model) of the operator's tools: a URL that was reopened after a restore sent no CORS headers.

**Cause.** The restore closed a URL by clearing `Config.Url`, which holds those settings.

**Fix.** The catalog moves them to `Config.DisabledUrl`, as `--url off` does. Its first leader overwrites the shards' copies. There is no cost.

**Test.** `TestRestoreKeepsTheCORSSettingsOfAClosedURL`.
