# The first store to check its S3 endpoint refused uploads for good

**Found by** CI, before the release: `TestStoreWithAnotherPrefixIsReportedAndTakesNoUpload` failed 70 of 200 runs.

**Cause.** Each store writes an object and must find those of a majority. The first one finds only its own, and gave that as a final refusal. Together with the refusal of one
misconfigured store, that was a majority, and the upload failed.

**Fix.** That outcome is an error that the uploader repeats. The test then passed 160 of 160 runs.

**Cost.** If no majority shares a server, a deploy fails with that cause after its timeout, not at once.

In the same run, `TestBrokenHostTakesItselfOutAndCostsNoAttempt` could not remove a live host's directory, because the host added a file meanwhile. It now repeats the
removal until the directory is gone. Its fault and its assertions are unchanged.
