# Without `Connection: close`, servers truncated a body, ran one as a request, or timed out

Found by an independent tester (a model), who compared real servers on the release and after [the fix for early responses](early-server-response-became-502.md). It was never released.

- A Go handler that converts rows while it reads them answered 200 with 3,855 of 200,000 bytes.
- Python's `http.server`, with HTTP/1.1, refused a request without reading it. It then ran the body as a second request, with the caller's choice of `X-Forwarded-For`.
- The same server timed out on a response without a length.

**Cause.** That fix made every connection a persistent one. On those, net/http discards up to 256 KiB of unread body before it writes a response's head, and `http.server` reads the next request.

**Fix.** Only Node.js gets a request without the header. `TestGoServerReadsItsBodyAfterItHasBegunToRespond` fails without it, and all three cases behave as on the release again.
