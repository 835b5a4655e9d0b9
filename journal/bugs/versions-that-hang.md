# One bad version took every host out

Found by an independent tester (a model) of delivery. The only function had an overdue timer whose handler never returned. Both
hosts failed their self-tests, and a corrected deploy did not bring them back.

**Cause.** The self-test blamed the host for a copy that never asked for an event, and its other candidate excluded the whole
function, with its new version.

**Fix.** A copy that has resumed and waits for no page when the test ends shows that the host works. The other candidate excludes
only the failed version. `TestCopyThatHangsBeforeItsFirstPollIsNotTheHostsFault` covers the first part. In the tester's case no host
is faulty, and the corrected version serves. **Cost.** The bad version's invocations use up their attempts, a minute each.
