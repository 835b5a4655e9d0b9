# FastAPI answered 200, and lost the commit that follows its response

**Found by** an independent tester (a model), by reading.

**How it showed.** FastAPI runs the end of a dependency with `yield`, where a session commits, after it has sent the response. So it does background tasks.
On separate processes, with a mock database that answers in 5 ms and ten requests for each figure:

| Work that had not happened 0.8 s after the 200 | Before | After |
| --- | --- | --- |
| A commit, with reuse | 0 | 0 |
| A commit, with `--no-reuse` | 10, never | 0 |
| A task of 0.3 s, with reuse | 10, each under the next request | 0 |
| A task of 0.3 s, with `--no-reuse` | 10, never | 0 |

**Cause.** The host takes [a server's close](../server-connection-close.md) for the end of its work, and then freezes or ends the sandbox. uvicorn closes with the response's last byte, while the request's task goes on.

**Fix.** The preload holds a duplicate of the socket while uvicorn's `run_asgi` runs, in every snapshot mode. The host's wait is unchanged.

| Rejected, on paper | Why |
| --- | --- |
| Hold the response until the task ends, as Mangum does | A slow background task would turn a served request into a timeout. |
| End no server's sandbox for 100 ms | It covers a quick commit in any language, but is a guess, and holds a slot after each request. |
| Wait until the threads sleep | A task that waits for its database sleeps too. |

**Cost.** A background task delays the result by up to 250 ms, or 2 s with `--allow-invoke`, and holds its slot for up to 2 s. The median of the last two rows rose from 15 to 260 ms and from 95 to 359.

**What remains.** Work beyond those 2 s or the function's timeout is frozen or lost. So is a promise, thread or goroutine that a route starts and does not await: to the host it equals a pool's
timer or heartbeat, which never ends. Both are in the manual. Other ASGI servers are unchanged. A subprocess needed [a second fix](fastapi-lost-its-commit-in-a-subprocess.md).

**Test.** `TestServerFrameworksRunUnchanged` fails without the fix, with h11 in a snapshot and with httptools in mode `exec`.
