# Turning a URL off discarded its CORS settings

**Found by** an independent tester (a model) of the checkout. After `burst update --url off` and `--url public`, preflights failed.

**Cause.** The CORS settings were stored inside the URL's, whose absence means off.

**Fix.** They move to a field of their own while the URL is off, so no code that admits requests had to learn a third state.

**Test.** `TestCORSSettingsOutlastAURLThatIsOff`. The tester's case passes.

**Cost.** Such a version is described with `"url": "off"`, where the member was absent.
