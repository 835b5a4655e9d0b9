# Deploy bodies stayed unread while the catalog was down

**Found** as a lead by an independent tester (a model). With all stores paused, a real gateway did not take 5 MiB of a deploy over HTTP/2.
Each such request holds 1 MiB of its connection's 4 MiB window, so four stop a proxy's other requests. That last step was read, not run.

**Cause.** A change resolves its ID at the catalog before its body is read.

**Fix.** If that takes over 10 ms (900 ms with `Expect`), the gateway spools the body meanwhile. Reading the body first would change the order of changes, and returning
the window early would make the limit on buffers close the proxy's connection. **Cost:** those bytes are on disk twice until the deploy ends.

**Test.** `TestDeployBodyIsReadWhileTheCatalogIsDown`.

The fix interrupts its reader with an expired deadline. That ends a body for good in net/http's HTTP/2 server, but not in `httpserver`, which serves all of a node's HTTP/2.
`TestBodyStaysReadableAfterAnExpiredReadDeadline` keeps it so.
