# Each `GetFunction` read the origin

Found by an independent tester (a model) of the clients. 1,000 calls read 3.7 times the version's size from S3.

**Cause.** The environment and the annotations are in the snapshot, and finding them loads its whole file tree.

**Fix.** They never change for a manifest, so each gateway keeps those of the last 1,024. The warm-up events, which can have megabytes, are not kept.

**Test.** `TestSettingsOfAVersionAreReadFromTheOriginOnce`.
