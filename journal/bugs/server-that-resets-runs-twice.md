# A server that resets a short request runs it twice

**Open. Found by** an independent tester (a model). It is a regression of [the fix for servers that shut down by themselves](server-that-shuts-down-fails-an-unread-request.md).

**How it showed.** Python and Node.js servers handled a request of up to 4 KiB and then reset the connection without a response, by `SO_LINGER` 0 or `resetAndDestroy`. Their route ran twice within one attempt in 12 of 12 requests, and never after a plain close.

**Cause.** The host takes a reset without a response for a close with unread input, which looks the same on the wire.

**Why the fix stays.** The earlier bug saved errors for requests that had never run, with an ordinary setting of uvicorn. This one takes a deliberate reset.

**Not tried.** The host could withhold a short request's last byte until the rest has been read, as it does beyond 4 KiB. That would delay every request.

**Test.** `TestServerThatResetsAfterReadingMayHaveRunItsRoute`, an expected failure.
