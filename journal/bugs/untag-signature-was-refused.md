# A correctly signed `UntagResource` got 403

Found by an independent tester (a model) of the clients. boto3 could not remove `team-name` and `team:owner` in one call.

**Cause.** The gateway sorted a parameter's values before it encoded them, as the Go SDK does. botocore sorts them afterwards.

**Fix.** Where the two orders differ, a signature of either is valid. The limits of tags were also counted in bytes, and are now in characters, as on Lambda.

**Test.** `TestValuesOfAParameterMayBeSortedBeforeOrAfterTheirEncoding`.
