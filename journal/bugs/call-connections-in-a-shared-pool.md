# A connection that had carried a call answered the Runtime API with 404

Found by an independent tester (a model) of the core. With aws-lambda-go v1.49.0 and an SDK on `http.DefaultTransport`, 12 of 12 orders
were charged and then saved as `Runtime.ExitError`. A runtime loop that ignored the 404 got its event again, and repeated its calls under new IDs.

**Cause.** Calls and the Runtime API share an address, so one pool holds both, but a connection stayed with the server for calls.
`repeatEvent` took any closed event connection for an abandoned poll.
**Fix.** The reply to a call closes its connection, which needs no change to stored versions. An event is not repeated after any `POST`
in its run, even a refused one.
**Tests.** `TestCallConnectionNeverReturnsToAClientsPool` and `TestEventIsNotRepeatedAfterItsHandlerHasRun` fail without it. The first replaces
`TestIdleCallConnectionsMakeRoomForNewOnes`, because no call connection is idle any more.
**Cost.** One connection for each call; not timed. A client that handles an event, posts nothing, closes the connection and polls again
still gets the event once more, because that looks like an abandoned poll.

A call's connection now returns to the Runtime API's loop; see [cheap-host.md](../cheap-host.md). `TestCallConnectionCarriesTheRuntimeAPIAndFewStayIdle` replaces the first test.
