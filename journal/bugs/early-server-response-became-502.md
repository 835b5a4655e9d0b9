# A server's complete response became 502 if it had not read the upload

Found by an independent tester (a model). A Node.js server that answered an upload of 1 MB at once, with 1 MB, lost 50 of 300 responses.

**Cause.** The adapter sent `Connection: close`. The server then closed with unread bytes, so the kernel sent a reset and discarded the part of the response that it still held.

**Fix.** A request to Node.js has no `Connection` header, and the adapter ends the connection once the response is complete. `TestServerBeforeAndAfterARequest` fails without it.
The tester's script and its control pass. Omitting the header for every server [was a new bug](keep-alive-truncated-a-servers-request.md), so the others get a receive buffer of 8 MiB instead.

**Second fix.** Other servers still lost what their kernel had not sent by the close: Go's 40 of 100 responses of 1 MB, and 68 of 100 at 4 MB. The route to localhost in a server's namespace now has initial windows that hold a whole response,
no pacing and no delayed acknowledgements, so a write has arrived when it returns. The same script then lost 0 of 800. [The options and their numbers](../server-connection-close.md#connection-close) are recorded apart.
The receive buffer needs `CAP_NET_ADMIN` in the initial user namespace. `TestResponseSurvivesACloseWithUnreadInput` fails without the route.

**Third fix.** That test's server is Go's, which turns Nagle's algorithm off. A developer (a model) repeated it through the adapter with a Python server, which lost 13 of 500 responses in 100 writes, and 14 of 500 in three
writes of 100 bytes. With `TCP_NODELAY`, or with one write for the body, it lost none. The inferred cause is that the adapter's socket acknowledges nothing while a read holds its lock, so the last small write stays behind.
Every TCP socket of a server's sandbox now starts with `TCP_NODELAY`, also in an earlier snapshot, and 0 of 10,000 were lost. Its outgoing connections have the option too, as those of most client libraries do anyway.
`TestResponseOfAServerThatLeavesTheRequestUnreadArrivesWhole` fails without it.
