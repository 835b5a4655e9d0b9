# The drain of a stopped gateway or host waited for the stores

An independent tester (a model) drained a gateway that was down while a store was down too, as in a zone's outage. The command waited for its timeout of 20 minutes.

**Cause.** It looked for the node only among the present ones, and took any other for a former store.

**Fix.** It also looks among the absent nodes, for which the status now says whether they are in the store directory. **Test.** The "stopped" cases of `TestDrainReturnsExactlyWhenTheNodeCanBeStopped`.
