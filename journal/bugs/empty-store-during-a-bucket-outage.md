# An empty or restored store exited while its bucket did not answer

**Finder.** An independent tester (a model) of the operator's tools, from reading the code.

**Symptom.** On separate processes, an empty store exited with `connection refused`, although a store should start during an outage. A lost disk could
therefore not be replaced until the bucket returned. A restored store takes the same path.

**Cause.** No response counted as an outage only if `checked-bucket` named the bucket, and such a store has no such file. Also, a store that first
started while the bucket answered 503 did not write the file until its next start, so a change of `--origin` at that start went unnoticed.

**Fix.** Without the file, no response is an outage, except for the sole store of a new cluster. The store writes the file when it has claimed the prefix.
A changed `--origin` that does not answer still ends the start, and the previous value still starts.

**Cost.** An empty store cannot tell a wrong endpoint from an outage, so the stores of a new cluster with several stores start with one. Their log and the status name the error.
`burst cluster up` would then have waited for three minutes, so it checks a new cluster's bucket itself.

**Tests.** `TestEmptyStoreStartsWhileTheBucketDoesNotAnswer` and `TestStoreThatStartedDuringAnOutageRecordsItsBucket`.

**A gap.** Another tester (a model) passed a wrong `--origin` as a node flag, after `--`, and `cluster up` failed after 185 s instead of 2 s. It now checks that value too: `TestUpChecksTheOriginOfNodeFlagsBeforeItStartsANode`.
