# A server that resets a short request runs it twice

**Found by** an independent tester (a model). It was a regression of [the fix for servers that shut down by themselves](server-that-shuts-down-fails-an-unread-request.md).

**How it showed.** Python and Node.js servers handled a request of up to 4 KiB and then reset the connection without a response, by `SO_LINGER` 0 or `resetAndDestroy`. Their route ran twice within one attempt in 12 of 12 requests, and never after a plain close.

**Cause.** The host took a reset without a response for a close with unread input, which looks the same on the wire.

**Fix.** The kernel counts the two differently, and each sandbox has its own namespace. A reset now shows an unread request only if `TCPAbortOnData` has not grown since the request was written, or if a FIN had preceded the request.
An abort of another socket in that moment makes the host save an error, as the last release did. It never makes a route run twice.

| Option | Verdict |
| --- | --- |
| Withhold the last byte until the rest has been read | It delays every request, and a server that shuts down between the two parts is as ambiguous as before. |
| Repeat only if the port has stopped listening | Wrong for a server that aborts and exits, and for a worker that its master replaces. |
| [The report on the destroyed socket](retry-after-an-unread-answer.md) | `SO_LINGER` 0 clears it, and so does the close of a listener with the connection in its backlog. Those are the two cases to tell apart. |

The tester's script then ran none of 390 requests twice. With uvicorn and a limit of three requests, 0 of 3,000 failed, and 428 went to a new sandbox.

**Cost.** One read of `/proc/net/netstat` for each request, 40 µs on a machine with 32 cores, and one descriptor for each namespace that has had a server.

**Tests.** `TestServerThatResetsAfterReadingMayHaveRunItsRoute` and `TestOnlyAResetWithoutUnreadBytesCountsAsAnAbort`.
