# A server's traceback was saved under the next invocation, or lost

Found by an independent tester (a model). FastAPI and Express print an exception just after they have sent the 500. All 10 of FastAPI's tracebacks were in the next
invocation's log. With `--allow-invoke`, whose sandbox ends after a 5xx, all 10 were lost.

**Cause.** The adapter polled for the next event as soon as the response was complete, and that poll ends a run's output.

**Fix.** The adapter posts the result, ends its side of the connection, and polls once the server has closed the other. [The options and the cost](../server-connection-close.md) are recorded apart.
`TestServerBeforeAndAfterARequest` fails without it. The tester's script and its control pass.
