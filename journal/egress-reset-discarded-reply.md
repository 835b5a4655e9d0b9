# A server's reset discarded a reply that the host had buffered

**Finder:** an independent tester (a model) of egress, whose cases lost as much in a plain process. The case below was found while comparing the two.

**Symptom:** a server sends 1 MiB, waits for its acknowledgement and resets. A handler that reads 500 kB/s got 115 kB and `ECONNRESET` in 6 of 6 runs.
A plain process gets every byte before the error.

**Cause:** the relay passed the reset on as soon as it had written the reply to `inner`, which discarded that socket's send queue.

**Fix:** the reset waits until `inner` has no unsent bytes, or the sandbox has closed its socket or ended. If the sandbox sends meanwhile,
it is reset once it reads nothing for 1 s, so a client that only writes still gets the error. The case now delivers every byte in 6 of 6 runs.

**Left as it was:**

- A sandbox's reset reaches the server at once. A client resets to cancel a request, which must not be delivered after an outage.
- A keepalive or user timeout discards the buffered reply. A plain process lost it too in the tester's case, 9 of 9.

**Cost:** a sender with more unread replies than its receive buffer holds learns of a reset 1 to 2 s later.

**Tests:** `TestResetFollowsTheReplyThatTheHostHasAcknowledged` fails without the fix. `TestBufferedReplyDoesNotHideAResetFromASender` and
`TestBufferedReplyDoesNotKeepAClosedConnection` guard the ends of the wait.
