# A server got no W3C trace headers with an event

Found by an independent tester (a model). `POST /events` had `X-Amzn-Trace-Id`, but neither `traceparent`, `tracestate` nor `baggage`.

**Cause.** They travel in the client context, which the adapter did not read.

**Fix.** It sets those three from the member `w3c`, unless the request has its own. `TestEventCarriesTheW3CTraceHeaders` fails without it. The rest of a client context still does not reach a server.
