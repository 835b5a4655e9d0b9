# A waiting request ran after its URL was closed

Two independent testers (models) found it, one in the guards and one in a rehearsed sale. With `--queue-timeout`, 48 of 60 buyers' orders started after `burst update shop --url off` had returned.
After a change to `--url token`, anonymous requests that were waiting got the private version's response.

**Cause.** A queued record gets its version when it leaves the queue, and that selection named no kind of caller. I had reasoned that the request was accepted already. But it was accepted for a version that it then did not run on.

**Fix.** The record keeps its caller's kind from cluster version 8 on, and `Promote` selects the version with it, in log order. The leader cancels a request that is no longer admitted without waiting for a permit,
and the URL answers 503 in place of "the function failed". At version 7 only the leader checks, and only anonymous requests, which older records mark.

**Tests.** `TestWaitingRequestRunsOnlyIfItsURLStillAdmitsIt` and `TestQueue`.
