# A bucket that refused every request looked healthy

**Found by** an independent tester (a model) of the operator's tools. Release 0.5 has it too.

**How it showed.** After the stores' key was revoked, the status stayed `healthy` and fully replicated for 10 minutes, and no log had the error. A store that was then restarted, as in an upgrade, exited at its start.

**Cause.** The scrubber reports through the chunks that it fails to read, and a round that cannot list reads none. The check of the prefix's owners kept its last listing after any error of S3.

**Fix.** A permanent refusal of either listing is an `origin_problem` at once. Any other error is one after a minute of the scrubber's rounds, or two minutes without a listing of the owners.
The audit logs it, and the cluster is not fully replicated meanwhile. It costs no further request.

**Test.** `TestBucketThatCannotBeListedIsAProblemUntilItAnswers`. In the tester's case the status named the error within 20 s.
