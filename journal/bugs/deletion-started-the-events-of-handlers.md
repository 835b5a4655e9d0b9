# Deleting a paused function started the Events that handlers had sent it

Found by an independent tester (a model) of calls: 60 of 60 ran after `burst delete`, while those from a gateway were cancelled.

**Cause.** A deletion ends the pause and cancels the durable queue, and [these Events were not in it](events-of-handlers-ran-on-replaced-code.md).

**Fix.** They are now, so the same cancellation covers them.

**Tests.** `TestQueue` shows that a handler's Event is in the queue, and that a deletion cancels the queue.
