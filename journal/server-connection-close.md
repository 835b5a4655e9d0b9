# A server's close of a connection stands for its poll

A handler's bootstrap tells the host two things that an HTTP server does not: that it has survived its pending callbacks, and that it has finished with an event.
Without the first, a crashing server [failed requests that it never read](bugs/crashing-server-saved-an-error-for-an-unread-request.md). Without the second,
its [tracebacks went to the next invocation](bugs/server-traceback-was-logged-under-the-next-invocation.md).

Every HTTP server closes a connection whose input has ended, and does so from its event loop or from the thread that served the request. So the adapter shuts down
its sending side and waits for that close, for at most 2 s: after each response, and on an empty connection before a request that follows a backlog.

Only this design was built. The others were rejected by reasoning, so they have no numbers:

| Option | Why not |
| --- | --- |
| Take a reset without a response for an unread request | A server that has read the head, run the route and left the body unread sends the same reset. The route would run twice. [With the head sent alone](bugs/server-that-shuts-down-fails-an-unread-request.md) it is exact, and was added later. |
| Read the accept queue or the peer's receive queue | Both are gone once the process has exited. Polling them needs `sock_diag`, which a kernel may lack, or `/proc/net/tcp`, which takes milliseconds. |
| Give `waitQuiescent` more than 10 ms of CPU | It is one more threshold, delays every busy server, and misses a crash in a sandbox that is not frozen yet. |
| An empty connection before every request | It doubles the connections of a warm server, for a case that needs input or an overdue timer. |
| Sample the threads after each response | It reads `/proc` for each thread and request, and polls in steps of a millisecond. |
| Wait only after a 5xx | Access logs would still go to the next invocation. |

**Cost.** One run of 300 sequential requests to FastAPI, on three shared and busy cores, had a median of 4.7 ms on the release and 4.5 ms with the wait. That rules out only a stall.
A result waits for one more turn of the server's loop. A server that blocks that loop, or the request's thread, after its response delays the result
as a handler does that polls late: by at most 250 ms, or 2 s with `--allow-invoke`. Work in other tasks or threads is not awaited, so its output can still reach the next invocation. uvicorn [closes too early](bugs/fastapi-lost-its-commit-after-the-response.md), so the preload delays its close.

**A wrong guess.** The first test let the process spin for 200 ms before its exit, and passed without the fix: on busy cores the failure was provisional, and the second attempt answered.
The test now exits when the next connection arrives, and requires the first attempt.

## Connection: close

With this header, a server that answers before it has read the body closes with unread input, and the kernel discards what it has not sent. Without it,
[some servers go wrong silently](bugs/keep-alive-truncated-a-servers-request.md), which is worse than a 502. The table counts the 502s for an unread upload of 1 MB and a response of 1 MB,
in one run on three shared and busy cores, with BBR as the machine's congestion control.

| Server | Always the header (the release), of 12 | Never, of 12 | Chosen, of 100 |
| --- | --- | --- | --- |
| Express | 2 | 0 | 0 |
| FastAPI with uvicorn | 9 | 0 | 0 |
| `http.server`, HTTP/1.0 | 5 | 6 | 0 |
| `http.server`, HTTP/1.1 | 6 | 3 | 0 |
| Flask with gunicorn | 7 | 8 | 0 |
| The same with threads | 3 | 0 | 0 |
| Go's net/http | 11 | 0 | 46 |

The chosen design sends the header to all but Node.js, and gives the adapter's socket a receive buffer of 8 MiB. That makes a loss rare, and not impossible: outside a sandbox,
`http.server` lost 143 of 150 responses with the default buffer, and 1 with the large one. The buffer costs one system call for each connection.

- **Reno in the sandbox** was a wrong guess. Pacing is not why Go's responses stay behind: 49 of 100 were lost. Its many small writes may wait for acknowledgements, which was not checked.
- **A loopback route with a large initial window and quick acknowledgements** lost 0 of 150 for Node.js and Python outside a sandbox. It was added later, with Reno, and Go's server then lost 0 of 600. It applies only to 127.0.0.1, in namespaces that a server has used. Which of its four settings Go needs was not separated.
- **`Expect: 100-continue`** would keep the body from a handler that never reads it, but not from one that stops halfway, and servers of HTTP/1.0 never answer it. **A duplicate of the server's socket in the host** would hide its close from the adapter and from its own epoll. Neither was built.
- **The header only for small bodies** was rejected by reasoning: a large body can also be truncated or hold a request.
