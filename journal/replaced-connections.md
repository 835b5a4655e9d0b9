# A pool replaces its connections, and no copy reconnects to PostgreSQL in advance

## Problem

The [reconnect before the hooks](reopened-connections.md) was the second design of this mechanism, and an independent tester (a model) found six faults in it, two of them new.
They had two causes. The platform opened connections in the library's place, and so bypassed what the library does for a new one: password callbacks, `unref`, its cache of
prepared statements. And it did so before the function's code could run, so no timeout or fallback of the handler applied.

## Decision

A connection leaves the snapshot in one of three ways, and any case that none describes is a barrier.

| Case | In a copy |
| --- | --- |
| Idle in `pg.Pool`, Knex, Sequelize, SQLAlchemy's `QueuePool` or `psycopg_pool`, without a setting of the function's | The pool has discarded it, and opens the next one with its own callbacks |
| Held by the function, with fixed credentials, a known driver version and only observed statements. In Python also a pooled one with built-in settings. | Its first use reconnects, and restores those settings |
| ioredis and node-redis | The client's own `connect` runs before the hooks. The copy waits for the first attempt only, and for at most 5 s. |

| Option | Outcome |
| --- | --- |
| Bound the reconnect, and patch each case | Rejected: a silent database would delay every start, and each pool's callbacks would need a copy in the bootstrap |
| Every connection outside a pool is a barrier | Rejected: `early` repeats the connect in each sandbox, so a handler that needs no database would again fail without one |
| Reconnect with the old password, and discard after a refusal | Rejected: the first query of every copy would fail |
| For `pg`'s `processID`, an object that resolves later | Rejected: `===` would be silently wrong. A getter cannot wait, so a held client is a barrier if a loaded file names that field. |
| For Redis, show "ready" and connect at the first command, in the driver or below its socket | Rejected by reading: `isReady && await get()` would fail during an outage, where a warm and a fresh process fall back |

The first design was lazy too, and failed through setters, `cancel` and process IDs. The wrappers that the second one added for a refused reconnect cover the former two. In Python,
`backend_pid`, `fileno` and `pgconn` now reconnect as well. Their use in a pool of Node.js needs nothing, because the pool returns a new client.

Two guesses were wrong. psycopg2's `ConnectionInfo` shows its connection to neither Python nor the collector, so the session is found by its old process ID. And psycopg's
statements do not all pass through one method in 3.1, so every cursor class is observed, and a later class with its own conversion is a barrier.

## Cost

No mode of the 37 applications changed. These lose `full`: a held `pg.Client` with a password callback, or beside code that names `processID`; a named statement of `pg`;
a pooled client of Node.js with a setting of the function's, also from a `connect` listener; a checked-out connection of Knex, or of a Python pool with a callback; psycopg2 before 2.9.

The login moves from the start into the handler's time. Medians of five sandboxes in ms, from one run each on three cores of an overloaded Xeon virtual machine, at different times, so they show only the trend:

| Application | Start before | Start after | Response before | Response after |
| --- | --- | --- | --- | --- |
| `nodejs/express_pg_pool` | 41 | 15 | 78 | 37 |
| `nodejs/sequelize_sync` | 56 | 12 | 89 | 73 |
| `python/django_orm` | 44 | 9 | 50 | 31 |
| `python/psycopg_connection_pool` | 56 | 10 | 67 | 34 |

## Only Knex and Sequelize discard

The next tester found that a discarded connection [loses what initialization has set on its object](bugs/discarded-connection-lost-its-adapters.md). `pg.Pool`, SQLAlchemy and `psycopg_pool` therefore keep theirs, as the function does, and one with a password callback is a barrier.
The first row of the decision now holds only for the two libraries that hide their clients. The figures above precede that.

## What remains

- A copy [waits for a silent Redis](bugs/copy-waits-for-a-silent-redis.md).
- A bundle keeps no versions, so its drivers are recognized by their fields alone.
- A module that only the handler loads, and that reads `processID` of a held client before its first query, gets `null`.
- A pool of another library counts as the function. Its connection reconnects with the password of the deploy.
