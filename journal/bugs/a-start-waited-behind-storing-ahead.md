# A start waited behind storing ahead

Found by the sales after scaling out: the long tail's first starts took up to 11 s, and the sale's own chunks waited at the stores behind 1,940 readers that were storing ahead.
The causes are from reading the code and from the simulation. I did not trace a start of 11 s.

**Causes.**

- Bulk requests had two priorities, so the fill of a version with demand shared a queue with thousands of versions without.
- A subscription that joined the fetch of a fill left its request in the fill's queue, on every hop. Only a fault was repeated, and not even that after a search.
- A server's window counted the unacknowledged messages of fills against awaited ones, so one slow background reader could stop those for 100 ms or more.

**Fix.** Three priorities, none of which waits for a later one in either window. A waiter promotes the open requests that it joins, by repeating them on the same connection, where they replace the first.
Nodes of ebdd70f1 ignore the new field and treat both kinds of fill alike.

**Simulated** with 112 healthy hosts that all store small versions, 50 chunks of such a version arrived after 238 ms (the median; 296 at most) before, and after 48 (61) with this change alone.

**Tests.** `TestSubscriptionPromotesChunksThatAreStoredAhead` in `delivery/swarm`; `TestRepliesGoByPriorityAndARepeatedRequestReplacesTheFirst` and `TestMessageWaitsForNoReaderOfALaterPriority` in `delivery/exchange`.
