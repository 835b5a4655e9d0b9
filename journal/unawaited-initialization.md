# The snapshot interrupted requests that initialization had not awaited

Found by an independent tester (a model) of the clients.

**Symptom.** With `const ready = fetch(...)` at module level, every copy failed the request, or saved its fallback value. With ioredis every copy
sent `SET` again, so a counter gave 1 to ten buyers. 29 of the script's 30 results were wrong.

**Cause.** The bootstrap ran the event loop for four iterations before the snapshot: enough to connect, but not to get the reply.

**Rejected.**

- Waiting for an empty event loop: pools, servers and interval timers keep it alive.
- A quiet period alone: a slow server is quiet too.
- Refusing a connection whose last bytes were outgoing, in the host's relay and for every language. A TLS 1.3 handshake, an HTTP/2 acknowledgement and a
  metrics line all end that way. Waiting in the host would also let Python's threads run on after the bootstrap has reported their random state.
- A first version refused every request that was in progress after 20 s. That includes overlapping heartbeats and subscribers that acknowledge each message.

**Fix.** `pending-io.js` runs the event loop before the before-snapshot hooks and again after them, for up to 20 s each:

| While | For at most |
| --- | --- |
| A request of `fetch` or `node:http` has no response | 20 s; the deploy fails if it has then waited for 10 s |
| A socket with a reader has received nothing since its last write; a response's body, a lookup, a connect, a write or a file operation is unfinished | 5 s each; the output then names the server |
| A connection has had traffic within 100 ms or may still get a greeting, or another thread is running | 2 s |

The script now has 0 of 30 wrong results. A `pg` query with a SCRAM login, followed by a `fetch`, is right on Node.js 18, 22 and 24.

**Cost.** Initialization that leaves a connection open takes 100 ms longer, and endless work up to the limits above. An unawaited request that is rejected
without a handler now fails the deploy, and so can an HTTP long poll.

**Open.** A reply that takes over 5 s cannot be told from a write that has none, so it is reported and not refused. The same holds for a chain of over 20 s.
Work that waits for a timer stays in the snapshot, as timers must. `node:http2` gets only the quiet period. Requests of worker threads are not observed.

**A slow reply used up the quiet period.** An independent tester (a model) of this fix found that a `pg` query of 3.5 s with 10,000 rows could be cut after its
first segment. The 2 s began at a pause in the login and ran on during the query. During the first 10 s, time with an operation in progress now does not count
toward them. After that it counts, so that the wait for sequential heartbeats still ends between two of them, after about 12 s at most.
`TestSlowReplyDoesNotUseUpTheQuietPeriod` fails without that. A reply other than HTTP that streams for over 2 s is still cut.

**The replies of a chain shared the 2 s.** An independent tester (a model) of the core found that 80 queries whose replies had two segments, 40 ms apart, were cut
after 2 s without a warning, and so were 4 queries of 4 s. Each request now restarts the 2 s, in place of the rule above, and the output names a server whose traffic the
wait has cut. After 18 s only operations count, so that the wait usually ends between two heartbeats. The cost is a wait of 18 s, up from 2 to 12 s, for heartbeats less than 100 ms
apart; one that takes over 2 s may be interrupted. `TestQueriesOfAChainDoNotShareTheQuietPeriod` fails without the fix.

**Open regression.** The same tester found that an unawaited chain that reads a file and then connects a `pg.Client` now connects before the snapshot, so every
copy has a closed connection, as after an awaited connect. It used to be a race that 6 of 7 deploys won; now 0 of 7 work. No fix was built: the bootstrap cannot tell
this chain from one that reads a file and then sends a write, which every copy would repeat without the wait. The refusal no longer advises an `error` listener for a
client that does not reconnect. `TestUnawaitedConnectionIsUsableInACopy` is the expected failure.
Two more designs were considered and not built. Deferring such a connect to each copy repeats the chain's writes, which the case "after a file" of
`TestSnapshotWaitsForUnawaitedRequests` forbids: both programs make the same calls until the connect has completed. Reconnecting the socket in a copy
cannot repeat a TLS handshake or a SCRAM login, whose nonces are the server's.

**Tests.** `TestSnapshotWaitsForUnawaitedRequests` and `TestSnapshotRefusesAnUnansweredHTTPRequest` fail with the previous bootstrap.
`TestSnapshotAcceptsEndlessBackgroundWork` guards ordinary functions. `TestSnapshotInterruptsNoRequestOfInitialization` is the expected failure.

## Threads and goroutines

**Symptom.** With `go fetch(); lambda.Start(...)`, or `urlopen` in a Python thread, and a server that answers after 0.5 s, 7 of 7 deploys succeeded and failed every invocation.

**Fix.** The relay counts each connection's reads, and the snapshot waits for silence, within the limits in `docs/functions.md`. It never refuses, because a long poll
and a slow query look the same. A `provided` runtime waits in its first poll. Python asks for the wait with `POST /init/egress`, before it reports its generators.
The same 7 deploys now answer rightly, with one request each.

**Attempts and options.**

- Waiting only while the last bytes are the client's was not built: a TLS 1.3 server may send its session tickets after the request, and they look like the reply.
- Waiting for running threads, as in Node.js, was not built. A thread that imports for 500 ms and then connects works in each copy, and would get a closed connection.
- Python takes 10 ms or more from the wait to the snapshot, in which a thread can begin a request. A second wait in the poll finished that request, but on the
  real binaries a `Random()` that the thread then created repeated in every copy. Now the bootstrap blocks other threads in `socket.socket()` until the restore, for 2 s at most.
  In 16 deploys whose thread began after 0 to 300 ms, every invocation succeeded and no generator repeated.

**Cost.** The deploy of a function with egress and several threads takes 100 ms longer (200 ms in Python), 2 to 5 s with an open connection, and 10 to 20 s with endless
traffic. Its threads run during that time, so a connection that one opens then is closed in every copy, where each copy used to open its own.

**Open.** A reply after 5 s, or after a pause of 2 s that follows other bytes of the server; UDP; a chain of over 10 s. A request that begins between the wait and the snapshot
is still interrupted outside Python, and in Python on an open connection, in native code or in an event loop.

**Tests.** `TestSnapshotWaitsForTheRequestOfAGoroutine`, `TestSnapshotWaitsForTheRequestOfAPythonThread` and `TestRequestThatBeginsAfterTheWaitSucceedsInACopy` fail without
the fix. `TestSnapshotAcceptsEndlessRequestsOfAThread` and `TestRequestWaitDuration` guard the limits.
