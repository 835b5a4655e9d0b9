# A queue that had used up the stores' space never started again

Found by an independent tester (a model) of calls. About 700 events of 1 MB filled disks of 1 GiB during a pause. After the resume none ran, and every function got 429.

**Cause.** A record left the queue only if there was room for a new arrival, although only its run frees its space. And the queue was no part of its function's share, so one function could take all of the room.

**Fix.** Leaving the queue has the room of a call, which counts results alone. Stores report each large function's queued bytes, which count against its share of the disk for submits and for handlers' Events.
I first meant to add them to the results' figure. That would have stopped the queue by its own size again as soon as other functions had used half of the remaining room.

**Tests.** `TestQueueDrainsWhileArrivalsAreRefusedForLackOfSpace` and `TestBacklogCountsInItsFunctionsShareAndCanAlwaysDrain`. In the tester's case 660 of 660 ran.
