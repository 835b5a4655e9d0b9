# The context's ARN lacked the invoked alias

Found by an independent tester (a model). On Lambda, `invoked_function_arn` ends in the qualifier, by which handlers choose a stage's database. Here an invocation of `payment:test` took the branch for no alias.

**Cause.** A release did not carry the record's qualifier.

**Fix.** `ReleaseRequest.qualifier` does, and the host appends it. It is not stored, and an older node ignores it. `TestRequestKeepsItsParametersAndQualifier` fails without it.

**What remains.** Shards know no version numbers, so the ARN of a published number ends in that version's ID. `function_version` is `$LATEST`, because it is in the snapshot's environment before any number exists.
