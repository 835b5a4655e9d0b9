# A resumed leader answered from its old state

**Found by** independent testers (models) who checked histories of requests.

**Symptom.** A node was paused while results expired and their IDs were used again. When it resumed, 16 of 60 reads got the earlier use's
result. In the same way, 16 of 60 requests got a function URL's saved response after `--url off` had been acknowledged.

**Cause.** A saved result, a mismatch of events and a closed URL were answered without confirming the leadership, on the premise that a result
is final. Expiry and settings end that.

**Fix.** Each of these answers waits for a confirmation that began after the request arrived. A caller that has had one, such as the submitter
whose record committed, needs no second. Comparing the result's age with the retention would have depended on clocks, and left the URL open.

**Test.** `TestUnconfirmedLeaderAnswersNothingFromItsState`. Both cases were rerun: 0 of 300 stale answers in each.

**Cost.** A read or retry of a finished invocation takes one more round trip between stores, shared by concurrent requests, and gets 503 without a quorum.
