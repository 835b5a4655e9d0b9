# A store that was restored into a bucket started without it

Found by an independent tester (a model), who restored with `--origin s3://...` and then started with the earlier flags. All 12 queued events saved `Platform.AttemptsExhausted`, although the bucket had their chunks.

**Cause.** Only a start recorded the bucket in the data directory, and only that record makes a store refuse an empty `--origin`.

**Fix.** The restore writes the record before its first chunk. A failed restore removes it with its other files.

**Test.** `TestStoreThatWasRestoredIntoABucketNeedsItsOrigin`.
