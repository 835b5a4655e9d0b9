# A server's complete response became 502 if it had not read the upload

Found by an independent tester (a model). A Node.js server that answered an upload of 1 MB at once, with 1 MB, lost 50 of 300 responses.

**Cause.** The adapter sent `Connection: close`. The server then closed with unread bytes, so the kernel sent a reset and discarded the part of the response that it still held.

**Fix.** The request has no `Connection` header, and the adapter ends the connection once the response is complete. `TestServerBeforeAndAfterARequest` fails without it.
The tester's script and its control pass.

**Cost.** A server that answers with HTTP/1.1, without a length or chunks, and keeps the connection open now times out, as it does with any browser.
