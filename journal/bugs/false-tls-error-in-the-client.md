# The Go client took a cleartext gateway for a TLS port

**Found by** an independent tester (a model) of calls between functions.

**Symptom.** With an HTTP timeout of 5 s and a handler of 27 s, `Invoke` gave up on an accepted invocation with "the port expects TLS", in 6 of 6 calls.

**Cause.** The HTTP/2 transport pools connections by host and port, so the `https://` probe was answered over the open cleartext connection.

**Fix.** A response counts only if it has a TLS connection state.

**Test.** The case "cleartext connection" of `TestInvokeFailsIfEveryCleartextEndpointExpectsTLS` failed without the fix.

**Cost.** None.
