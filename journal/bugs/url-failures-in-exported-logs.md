# A function URL's 5xx added no burst.invocation_failed event

**Finder:** an independent tester (a model) of the clients.

**Symptom:** metrics and listings counted the invocation as failed, but the OTLP export had no event for it.

**Cause:** the run closed its log stream with the function error alone.

**Fix:** it passes `getFailure`, which includes the HTTP error.

**Test:** `TestServerErrorOfAFunctionURLIsExportedAsAFailure`.
