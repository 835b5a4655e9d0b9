# An HTTP/1.1 connection answered only 503 after an aborted upload

**Found by** an independent tester (a model) of the core.

**Symptom.** After an evicted or timed-out upload whose rest arrived within 5 s, the connection stayed open, and 400 of 400 later requests on it failed.

**Cause.** After any failed read, net/http cancels the connection's context, the parent of every later request's. `DiscardBody` then read the rest
with a new deadline, so nothing closed the connection.

**Fix.** `keepAliveWriter` wraps every HTTP/1 response, and sends `Connection: close` if the context has ended when the response begins. It does not
depend on which code aborted the read. By the code, an abort that races with the response's start can cost the next request one retryable error, which closes the connection.

**Cost.** One allocation for each HTTP/1 request, and a new connection after an abort.

**Test.** `TestHTTP1ConnectionClosesOnlyAfterAFailedRead`. On real nodes, 4 of 4 aborts broke the client's later requests before, and none after.
