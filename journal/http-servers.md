# Ordinary HTTP servers as functions

## Problem

A server that knows nothing of the Runtime API never reached a snapshot point: its deploy failed after two minutes. Something must turn events into requests,
decide when initialization is over, and give Python and Node.js the moment in which they report barriers and renew their generators.

## Who makes the requests

| Option | Verdict |
| --- | --- |
| A second process in the sandbox, as AWS's Lambda Web Adapter is | A subprocess is a barrier, so every server would start from nothing in every sandbox. |
| Code inside the server's process | Impossible for Go, and different for each framework. |
| **The host, as a Runtime API client on a pipe** | The session keeps its states, timeouts, calls and logs unchanged. The host opens sockets in the sandbox's network anyway. |

Each request has a new connection. An idle one would meet the server's keep-alive timeout, which is overdue after a freeze, and a request that races with that close cannot be repeated safely.

A broken connection has three causes: the server's bug, its own exit, and a kill that is the platform's fault and must lead to a rerun. The adapter sees the end of the
stream before the host has reaped the process. Waiting a while for the exit would be a guess, and asking whether the port is still open races with the same exit. The kernel sets
`PF_EXITING` on every thread before the last one closes the descriptors, so the adapter reads that flag, and then leaves the verdict to the session. The same check covers a body that ends with its connection.

## When the snapshot is taken

| Option | Verdict |
| --- | --- |
| In a hook on `listen` | uvloop calls it from C. |
| In a hook on `bind` | Simple, and free of races. But gunicorn records its process ID, binds, and then forks workers that compare their parent with it, so by its source a copy would lose its workers. Start-up after the bind would also run in every copy. |
| When a probe connects | The probe's connection would be in the snapshot. |
| **When the port listens and the threads sleep** | A server that forks has done so by then, and gets `exec` by the existing barrier. |

The host reads the namespace's socket table, which leaves no trace. For Go and Java it then takes the checkpoint at once, since it renews their generators from outside.
The preload of Python or Node.js opens a connection before any of the function's code runs, and the host answers on it. In Python that reply raises a signal through `O_ASYNC`, so the main thread
takes the snapshot in whatever it waits for. A plain signal from the host was rejected: it could not tell a preload from a Go program, which catches every signal. The connection also closes at an `exec`.
A copy gets no request until its preload reports that it has reseeded, because another thread may be the one that accepts.

The first version cleared only `O_ASYNC`, and the checkpoint rightly refused the descriptor's owner.

## Figures

From the deploy's report in `TestHTTPServers` and `TestServerFrameworksRunUnchanged`: the time until a copy accepts a connection, on a host that has its pages. Single
runs on 3 cores of a shared 32-core AMD EPYC virtual machine under other load. Each server gave 50 distinct random values in 50 fresh copies.

| Server | Mode | Start |
| --- | --- | --- |
| Go's `net/http`, from an image | `full` | 3.5 ms |
| Node.js's `http`; Express | `full` | 6.2 ms; 6.3 ms |
| Python's `http.server`; FastAPI under uvicorn, on asyncio and on uvloop | `full` | 6.3 ms; 5.2 and 4.3 ms |

No request runs before the snapshot, so each copy still pays for whatever its framework compiles or imports at the first one.
