# Idle connections of Go's pools

## Problem

An open connection is a barrier. A Go function that loads its data through a pool would then repeat that load in every
sandbox. Go has no bootstrap that could close pools, and most binaries are stripped.

## Options

| Option | Outcome |
| --- | --- |
| Judge a connection by the stack of its `connect` | Rejected: a transaction and an idle connection have the same stack. That stack only names the line. |
| Close it and see whether the client does too | Rejected: so does a client whose request has just failed. |
| Call `CloseIdleConnections` in the process | Rejected: the linker drops unused methods. |
| Read the pools' own lists | Chosen |

A stripped program keeps the names and offsets of struct fields for reflection. One scan of the heap finds candidates by the method table of an
interface field. From each, a walk by field names must reach the idle list, a pointer back to the candidate and an open `net.TCPConn`.
A renamed field, a wrapped connection or another driver ends the walk, and the connection stays a barrier. A process without a connection is not scanned.

## What each client needs

| Client | Measure |
| --- | --- |
| `net/http` | Its reader would race with a copy's first request, and a `POST` is not repeated. So the build shuts the socket down and lets the program close it before the checkpoint. |
| pgxpool, `database/sql` with pgx | They ping only a connection that has been idle for a second. The checkpoint waits that long with the threads stopped. |
| `database/sql` with `lib/pq` | None: the first write fails, and the statement is repeated on a new connection. |
| go-redis 9 | It checks a TCP connection at checkout, but not a TLS one, which costs one of three retries. Over two of those in a pool are a barrier. |

This relies on the clients' defaults: a `ShouldPing` that never pings, or go-redis with TLS and no retries, fails as it would
after a server's idle timeout. `TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot` has ten idle cases with 20 copies each, and eight barriers.

## Session state

The first version closed a pool's connections whatever they had been sent. After `SET search_path` through `database/sql` with one
connection, or go-redis's `SELECT`, every copy read another schema or database. The host cannot ask the server, as the bootstraps do,
so it reads the statements: a seccomp stop at `write`, and the last debug register at `crypto/tls.(*Conn).Write`, both only in a program
that links such a client. One that leaves state makes every pooled connection of that protocol a barrier, unless it is sent below the
client's handshake or `AfterConnect`, which a new connection repeats.

The next version listed the statements that leave state, and called `lastval` and a stored function's settings a limit, because a pool may
replace a connection at any time. That argument was wrong: `database/sql` keeps its one connection for ever by default, so such a function works
on Lambda, and the statement is on the wire. The list is now of the statements that leave none: transaction control, definitions without a
query, and queries that call only listed built-in functions. A write can run a trigger or advance a sequence, so it is a barrier. A
prepared statement counts when it is bound, since preparing an `INSERT` during initialization is common. The migration by GORM and the
loads of 300 MB stay `full`. Asking the server would be exact, but the host would have to take over the program's TLS session.

Two cases remain in every language. A view or policy can make a custom setting while it is read: the statement is an ordinary `SELECT`, and PostgreSQL
lists no custom settings. HTTP authentication can be bound to a connection (NTLM). Servers close idle connections, so that fails on Lambda
without a fault too, and a client that repeats its authentication at a 401 works in a copy.

`lib/pq`, and go-redis with TLS, have since become barriers: see [reopened-connections](reopened-connections.md).
