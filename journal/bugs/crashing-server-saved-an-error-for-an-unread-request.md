# A crashing server saved an error for a request that it never read

Found by an independent tester (a model). A database reset the idle connection of a frozen `--port` server, whose Node.js process had no listener for that error.
The process crashed at its thaw, and 16 to 19 of 40 requests saved `Runtime.ExitError`. The same code as a handler lost none.

**Cause.** The adapter took a request for unsent only if `connect` failed, but the kernel completes handshakes until the process has closed its listener.
Its report of an unsent request also raced with the exit, which ends the session.

**Fix.** A server's run counts as failed before the handler until the adapter is about to write (`BeginServerRequest`). After input or a second of idleness,
the adapter first opens an empty connection and waits until the server closes it. [The options](../server-connection-close.md) are recorded apart.
`TestServerBeforeAndAfterARequest` fails without it. The tester's script and its control pass.

A server that shuts down by a timer of its own [needed a further fix](server-that-shuts-down-fails-an-unread-request.md).
