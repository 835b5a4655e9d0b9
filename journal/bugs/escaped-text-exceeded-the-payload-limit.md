# A text response of 3.9 MB got 502, while a binary one passed

Found by an independent tester (a model), with a `--port` server's quoted CSV file. Text uploads got 413 in the same way.

**Cause.** Text was always a JSON string, in which each quote and line break takes two bytes, so it could exceed 6 MiB where base64 fits.

**Fix.** The adapter and the gateway use base64 when the escaped form does not fit. Everything that fitted keeps its form.
`TestTextResponseFitsWheneverItsBase64Does` and `TestTextIsBase64OnlyIfItsEscapesExceedTheLimit` fail without it.

**During an upgrade**, each half of the fix needs only its own node. On separate processes, a host of ebdd70f1 saved `Function.ResponseSizeTooLarge` behind an old and a new gateway alike, and a new host
answered behind both. The upload passed a new gateway to either host. No gateway can mend the former: the old host discards the response, and another run would repeat the route.
