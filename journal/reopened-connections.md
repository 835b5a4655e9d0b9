# A connection is reopened, checked by its pool, or a barrier

For PostgreSQL, [replaced-connections](replaced-connections.md) has replaced the reconnect before the hooks.

## Problem

A suspended connection looked open, and reconnected at the first call of a wrapped method. An independent tester (a model) found six ways around those
methods: setters, `cancel`, `processID`, `status`, `Ping` and a sticky pool. [interpreter-barriers](interpreter-barriers.md) had chosen the lazy reconnect to save connections in a surge.

## Decisions

**Every copy reconnects before its hooks.** A fresh process opens the same connections, so the surge is no worse than without snapshots. Only wrapping the setters and getters too
was rejected: the next attribute would fail in the same way. Python's wrappers remain, because they record statements, and because another thread can run before the main one has reconnected.
Node.js needs none: its overdue timers find a client that queues their commands.

**A refusal fails no start.** Redis's clients retry by themselves and show their status, so the handler starts with a client that is not ready. PostgreSQL's drivers
never reconnect, so the connection stays suspended, and each use tries again. Until one succeeds, the session has no process ID in `pg` and psycopg.

| Option for PostgreSQL | Outcome |
| --- | --- |
| Fail the sandbox's initialization | Built first, and [undone](bugs/refused-reconnect-failed-every-copy.md): it assumes that a fresh process would fail too |
| Reconnect after the hooks | Rejected: a hook may use the connection, and a handler with a fallback would still fail |
| Run initialization again in that sandbox | Not tried: Node.js 20 has no `execve`, and `/tmp` has the first run's files |
| Report the error at the next use, and retry there | Chosen. psycopg2's four setters and psycopg's check of its connection are wrapped for it. |

**psycopg2's `cancel` is replaced.** The driver keeps the key of its first session. `reset()` renews it, but also sends `DISCARD ALL`, and forgets the isolation level and the open transaction.

**Stored code is session state.** A search of function bodies missed three forms of `SET`, and counting every `SET` would match each `UPDATE`. The server now lists the names of
its stored functions, and the commands that fire triggers if it has any, and the bootstrap compares them with the words of the session's statements. Go's list of stateless
built-in functions was rejected here, because the server knows its own. The search of bodies stays for views and policies, which no statement names as a call.

**`lib/pq`, and go-redis with TLS, are barriers.** They relied on retries that `Ping`, `Conn` and `Watch` do not make. Writing the pools' private fields would depend on each version's layout, and a wrong write would corrupt the heap.

**A hook does not count for a port that the bootstrap reopens.** The deploy checks a hook by counting a copy's connections, and the eager ones would have passed for its work. I found this by reading, and the test confirms it.

## Cost

A copy's start includes its connections, also if the handler never queries. Python opens them one after another, and Node.js together. [Applications](../docs/applications.md) has the times.

Of the 35 applications, only `golang/sql_pq` changed its mode, from `full` to `exec`. All 18 in Python got the same modes from an image with their packages in `site-packages`.
Start times in ms, one run each, on three cores of an overloaded Xeon virtual machine while other applications deployed, so they show only the trend:

| Application | Before | After | After, from an image |
| --- | --- | --- | --- |
| `golang/sql_pq` | 53 | 55 |  |
| `nodejs/express_pg_pool` | 20 | 230 |  |
| `nodejs/pg_client` | 54 | 104 |  |
| `python/django_orm` | 42 | 106 | 139 |
| `python/fastapi_sqlalchemy` | 38 | 171 | 198 |
| `python/psycopg2_global_connection` | 17 | 202 | 63 |
| `python/psycopg_connection_pool` | 15 | 101 | 58 |
