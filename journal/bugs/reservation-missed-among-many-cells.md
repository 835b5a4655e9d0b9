# A reservation was missed among many cells

**Found by** an independent tester (a model), with six cells that one function overloaded.

**How it showed.** Functions with an unused `--reserved-concurrency 1` got 429 for 2 of 116, 3 of 119 and 3 of 67 requests. With three cells none did.

**Cause.** A small reservation lies in a few cells. A store drew cells by their free slots, which were other functions' reservations, and gave up after three.

**Fix.** A cell's summary has each function's unused reserved slots, as changes. After a refusal, a store first asks those cells for that many credits, and draws cells for the rest. The first round is unchanged, so warm cells are still preferred.

| Option | Verdict |
| --- | --- |
| Compute the parts in the store | It would know where they are, but not which are unused, and five parts can outlast three rounds. |
| Send only whether a part is unused | Built first. All waiters then went to one cell that might have one slot, and lost a round that a cell with room would have served. |
| A round for every cell | Under overload, each refusal would take that many round trips. |

One of three simultaneous requests still ran out of rounds, because their stores all asked the same cell first. While a part is unused, a request may therefore take a round for each cell. A function that overloads the cluster has no unused part.

**Test.** `TestUnusedReservationIsFoundAmongManyCells`. The tester's script then showed 0 of 73.
