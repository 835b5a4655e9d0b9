# A server's close of a connection stands for its poll

A handler's bootstrap tells the host two things that an HTTP server does not: that it has survived its pending callbacks, and that it has finished with an event.
Without the first, a crashing server [failed requests that it never read](bugs/crashing-server-saved-an-error-for-an-unread-request.md). Without the second,
its [tracebacks went to the next invocation](bugs/server-traceback-was-logged-under-the-next-invocation.md).

Every HTTP server closes a connection whose input has ended, and does so from its event loop or from the thread that served the request. So the adapter shuts down
its sending side and waits for that close, for at most 2 s: after each response, and on an empty connection before a request that follows a backlog.

Only this design was built. The others were rejected by reasoning, so they have no numbers:

| Option | Why not |
| --- | --- |
| Take a reset without a response for an unread request | A server that has read the head, run the route and left the body unread sends the same reset. The route would run twice. |
| Read the accept queue or the peer's receive queue | Both are gone once the process has exited. Polling them needs `sock_diag`, which a kernel may lack, or `/proc/net/tcp`, which takes milliseconds. |
| Give `waitQuiescent` more than 10 ms of CPU | It is one more threshold, delays every busy server, and misses a crash in a sandbox that is not frozen yet. |
| An empty connection before every request | It doubles the connections of a warm server, for a case that needs input or an overdue timer. |
| Sample the threads after each response | It reads `/proc` for each thread and request, and polls in steps of a millisecond. |
| Wait only after a 5xx | Access logs would still go to the next invocation. |

**Cost.** One run of 300 sequential requests to FastAPI, on three shared and busy cores, had a median of 4.7 ms on the release and 4.5 ms with the wait. That rules out only a stall.
A result waits for one more turn of the server's loop. A server that blocks that loop, or the request's thread, after its response delays the result
as a handler does that polls late: by at most 250 ms, or 2 s with `--allow-invoke`. Work in other tasks or threads is not awaited, so its output can still reach the next invocation.

**A wrong guess.** The first test let the process spin for 200 ms before its exit, and passed without the fix: on busy cores the failure was provisional, and the second attempt answered.
The test now exits when the next connection arrives, and requires the first attempt.
