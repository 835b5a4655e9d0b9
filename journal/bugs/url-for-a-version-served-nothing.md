# A URL for a version number was created, and answered 404

Found by an independent tester (a model) of the fixes to the clients. `CreateFunctionUrlConfig` with the qualifier `1` returned `/fn/NAME:1/`, which served no request.

**Cause.** The check accepted whatever names a version, but a request without a token is admitted only for an alias.

**Fix.** Any other qualifier is refused, with the remedy.

**Test.** `TestManagementRequestIsOneChange`.
