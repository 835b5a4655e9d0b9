# After an upgrade, a function's URL could not be closed

Found by an independent tester (a model), on a cluster that was upgraded and not finalized. `burst update --url off`, `--url token` and `--max-concurrency` got 400 for a server whose port
lies in an egress range. `--url off` also did for a function with an EventBridge schedule. The release had accepted both settings. It was never released.

**Cause.** An update without a build validated all stored settings by the new, stricter rules.

**Fix.** `updateControls` does not check the stored egress addresses and schedule. A new schedule and every build are still checked.
`TestURLClosesDespiteSettingsThatOnlyAnEarlierReleaseAccepted` fails without it.
