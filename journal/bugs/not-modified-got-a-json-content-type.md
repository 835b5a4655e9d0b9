# Over HTTP/2, a 304 got the content type of JSON

Found by an independent tester (a model), with a style sheet of Starlette. A cache takes the headers of a 304 for its stored response.

**Cause.** The gateway set its default type for every status. Over HTTP/1.1, net/http removed it again.

**Fix.** There is no default for 204, 304 and a `HEAD` without a body. `TestResponseWithoutABodyGetsNoDefaultContentType` fails without it.
