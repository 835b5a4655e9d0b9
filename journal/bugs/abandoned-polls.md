# A client with an HTTP timeout lost its event

Found by an independent tester (a model) of functions. A `provided` client's timeout is overdue in a copy, and races with the first
event. The client closed that connection and polled again, got 403, and the invocation timed out in up to 15 of 20 copies.

**Fix.** A poll during a run gets the event again, once, if the connection that carried it is closed. A poll also replaces an
earlier one whose connection is closed. `TestEventIsRepeatedOnceForAnAbandonedPoll` fails without it, and the tester's case passes.
**Cost.** A client that handles an event and polls again on a new connection without a response runs its handler twice.

**Why that stays.** A client that reads the event and discards it because its timer has fired sends the same bytes as one that reads it, fails in its handler and posts
nothing: it closes and polls again. Unread bytes do not tell them apart, because .NET reads on one thread and cancels on another. Nor does time, because a handler
can take microseconds. Without the repeat, correct clients save a timeout although no handler ran. With it, a client that breaks the Runtime API gets a second run
under the same ID, as after a host's failure. Any `POST` prevents the repeat (`TestEventIsNotRepeatedAfterItsHandlerHasRun`).
It is therefore a limit and no bug, and the first test covers both clients.
