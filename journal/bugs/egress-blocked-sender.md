# A handler that was blocked in send never learned of the server's reset

**Finder:** an independent tester (a model) of egress.

**Symptom:** a pipelining client had filled the buffers in both directions when its server reset the connection. 3 of 3
invocations saved `Sandbox.Timeout`. A plain process gets `ECONNRESET` at once.

**Cause:** after its failed write, the relay waited to deliver the remaining replies, which the handler reads only after its send.

**Options not built:**

- Discarding the input without a limit: a client that only sends would never get an error.
- A write deadline after every failed write: a slow reader that sends a small acknowledgement would lose a complete reply.

**Fix:** the relay discards up to 64 KiB. A peer that sends that much is reset once a write to it blocks for 1 s. The rule is the
same in both directions.

**Cost:** that peer loses the replies that do not fit into its receive buffer, as a plain process does.

**Test:** `TestResetReachesASenderWithUnreadReplies`.
