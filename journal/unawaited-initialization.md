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
Work that waits for a timer stays in the snapshot, as timers must. `node:http2` gets only the quiet period. Requests of worker threads, Python's threads and
goroutines are not observed; no fix was built for them, for the reason given under the host's relay.

**Tests.** `TestSnapshotWaitsForUnawaitedRequests` and `TestSnapshotRefusesAnUnansweredHTTPRequest` fail with the previous bootstrap.
`TestSnapshotAcceptsEndlessBackgroundWork` guards ordinary functions. `TestSnapshotInterruptsNoRequestOfInitialization` is the expected failure.
