# Large events never reached a host behind a slow link

**Found by** an independent tester (a model) of the history.

**Symptom.** After a host's death, at most 2 of 200 reruns with 6 MB events began in 90 s on a link of 100 Mbit/s. Without any fault, at most 1 of 6 such
events crossed a link of 20 Mbit/s in 90 s.

**Cause.** The store queued every stored event that the host asked for, the stream closed above 256 MiB, and all were repeated together. And a probe that waited
behind an event counted as silence, so a new connection discarded the part that had been sent.

**Fix.** At most 16 MiB of stored events are unanswered on a host's link. Silence counts only after the time that those bytes take at 256 KiB/s; TCP
itself ends a stream that makes no progress for 4 s.

**Tests.** `TestRerunsWithMoreEventsThanAStreamHoldsAllStart`, `TestEventCrossesALinkOnWhichItTakesLongerThanTheTimeout`.

**Cost.** A proxy that takes bytes and passes none on is noticed up to a minute later while large events are in flight.

A reviewer (a model) suspected that a detour is such a proxy. It is not, since both of its connections have TCP's timeout, and the relay closes one with the other. With packets dropped on
either connection, in either direction, and 1 or 16 MiB in flight, the stream ended after 4.2 to 4.3 s. A relay whose process is paused was not tried.
