# A server's reset discarded a reply that the host had buffered

**Finder:** an independent tester (a model) of egress, whose cases lost as much in a plain process. The case below was found while comparing the two.

**Symptom:** a server sends 1 MiB, waits for its acknowledgement and resets. A handler that reads 500 kB/s got 115 kB and `ECONNRESET` in 6 of 6 runs.
A plain process gets every byte before the error.

**Cause:** the relay passed the reset on as soon as it had written the reply to `inner`, which discarded that socket's send queue.

**First fix:** the reset waited until `inner` had no unsent bytes, and a sender was reset once it had read nothing for 1 s. An independent tester (a model) of that fix
found that a consumer that acknowledges each message never learned of the reset: 5 of 5 handlers saved "200 written" while the server had 14.

**Fix:** when the server's connection fails, the host enlarges the receive buffer of the sandbox's socket, so the buffered reply moves there at once, and the reset follows it.
As in a plain process, the next write fails and reads get every byte. If the host cannot reach that socket, the reset waits for the reader, but only until its next write.
The reader's case delivers every byte, and the consumer gets `ECONNRESET` after 14 writes in 5 of 5 runs.

**Rejected:** only ending the wait at the first write. That write would succeed, however long after the reset, and may be the handler's last.

**Left as it was:**

- A sandbox's reset reaches the server at once. A client resets to cancel a request, which must not be delivered after an outage.
- A keepalive or user timeout discards the buffered reply. A plain process lost it too in the tester's case, 9 of 9.

**Cost:** one search of the sandbox's descriptors for a failed connection with a buffered reply, whose few MiB then count against the function's memory.

**Tests:** `TestResetFollowsTheReplyThatTheHostHasAcknowledged` fails without either fix, and `TestFirstWriteAfterAResetFailsDespiteABufferedReply` with the first.
`TestBufferedReplyDoesNotHideAResetFromASender` and
`TestBufferedReplyDoesNotKeepAClosedConnection` guard the ends of the wait.
