# A reply that the snapshot truncated looked complete in a copy

**Finder:** an independent tester (a model) of the wait for threads' requests.

**Symptom:** a thread read 4,000 rows in 4.5 s from a server that had sent them at once. Every copy saved a success with about 1,600 rows, in Python; Java and Ruby also lost rows.

**Cause:** the wait saw only the relay's reads, so it ended 2 s after the reply had reached the socket buffers. The snapshot discarded those bytes, and a read in a copy returned
end of file, which these HTTP clients accept within a body.

**Fix:** a change in the length of the socket's receive queue counts as activity. In a copy, the first read fails with `ECONNRESET` if, at the snapshot, the socket:

- has unread bytes or a pending error. The capture first lets 150 ms pass after its latest bytes, so that the next part of a fast stream arrives.
- had traffic in the last 2 s of the host's wait, or after it.
- has carried bytes, and after the host's wait a thread is blocked on it in a read or in `poll`.

The closed peer of the copy's socket pair holds one unread byte, which makes Linux report the reset. The checkpoint's format is the same.
The tester's Python, Go, Java, Ruby and .NET functions now have all 4,000 rows.

**Rejected:**

- A reset for every connection: clients that follow the manual expect end of file on an idle one.
- Keeping the unread bytes: the rest may still be at the server, so the reset is needed anyway.

**Cost:** the deploy waits for a slow reader, within the same 10 s, and the capture up to 150 ms for an open connection. A subscriber's or heartbeat's connection may report a
reset in place of end of file.

**Open:** a server that pauses within a reply for longer than the wait looks idle if the reader uses epoll or `select`, or is not reading. As with TCP, the reset is reported once.
A body that initialization leaves for the handler to read fails there.

An independent tester (a model) of this fix showed what the reset costs subscribers. A thread that reconnects only at end of file died, and 15 of 15 answers were stale. A Node.js socket
without an `error` listener, whose server sends a line just before the capture, failed 5 of 5 deploys. Both worked before. The fix stays: a real reset would end those programs too, whereas the truncation hit
correct ones, and an idle subscription is the same bytes and system calls as a paused reply. `test/corpus/subscription_test.go` has the expected failures.

**Test:** `TestTruncatedReplyIsNoEndOfStreamInACopy`.
