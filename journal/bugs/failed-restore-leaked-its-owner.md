# A restore that failed because of S3 leaked its owner object

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With 403, 500 or resets from the 200th request on, each failed restore left an `owners/restore-` object. After a successful repeat the cluster was degraded
and collected nothing until those were deleted by hand.

**Cause.** The deletion failed like the upload. The restore then removed its new files, including the one with the object's name, so the repeat drew another.

**Fix.** Only the deletion of the object removes that file. A repeat reuses the name, as it does after a crash.

**Test.** `TestRepeatedRestoreReusesTheOwnerObjectThatItCouldNotDelete`.

**Cost.** Such a failure leaves one file in the data directory. A restore that is never repeated there still leaves its object, which the error and the status name.
