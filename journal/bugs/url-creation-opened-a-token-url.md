# `CreateFunctionUrlConfig` made a token URL public

Found by an independent tester (a model) of the clients. A pipeline that creates the URL at each release, and ignores the conflict, undid `burst update --url token`.

**Cause.** Only the update looked for an existing URL.

**Fix.** A creation gets `ResourceConflictException` if the URL exists at its commit. Deleting an alias or the function's URL removes the labels of the URLs that end with it, so that they can be created again.

**Test.** `TestManagementRequestIsOneChange`.
