# A client with an HTTP timeout lost its event

Found by an independent tester (a model) of functions. A `provided` client's timeout is overdue in a copy, and races with the first
event. The client closed that connection and polled again, got 403, and the invocation timed out in up to 15 of 20 copies.

**Fix.** A poll during a run gets the event again, once, if the connection that carried it is closed. A poll also replaces an
earlier one whose connection is closed. `TestEventIsRepeatedOnceForAnAbandonedPoll` fails without it, and the tester's case passes.
**Cost.** A client that handles an event and polls again on a new connection without a response runs its handler twice.
