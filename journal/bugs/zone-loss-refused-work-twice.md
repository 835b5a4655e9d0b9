# A zone's loss refused work twice

**Found by** `burst bench national` [on 116 machines](../sale-with-searches.md#a-zones-loss). First tries recovered to 92% after the loss, and fell to 11% when the leases ended, 2.5 s later.

**Cause.** Each shard's leader placed all of its lost runs at once, about 2,400, and proposed their moves. A store's budget bounds only arrivals, so those waited behind the moves in the log, beyond the gateway's 35 ms.
That is from reading the code and from the model below; the run had no trace of it.

**Fix.** A shard has at most 32 such reruns between placement and commit, oldest first. Each commit lets the next one begin, so the pace follows the store. A rerun that is refused, or has no slot after 20 ms, makes room too.

| Rejected, on paper | Why |
| --- | --- |
| A fixed rate | It is too slow for a large store, and too fast for a small one. |
| Charge the moves to the store's budget | Arrivals would get 429 in place of 503, and still fail their first try. |

**Cost.** The last rerun begins after one round of placement and commit for each 32 of its shard: about 0.6 s for 2,400 in the model. A host with 200 runs on 12 shards needs one round. An arrival can take a slot
before a rerun that still waits for its turn, until the first rerun of that version is refused.

**Test.** `TestArrivalsAreDecidedInTimeWhileALostZoneIsRerun` gives the simulated shard a third of a store that commits 25,000 commands a second, and fails without the window. **The run on 116 machines was not repeated.**

**On one idle 32-core AMD EPYC machine**, in alternating runs, with this change, the count of usable slots and the gateway's changes for HTTP/1.1:

| At first try, % | Before | After |
| --- | --- | --- |
| `national`, 2,400 starts and about 410 reruns; 73d9dd83 against 6a6623d2 | 98.6, 97.8, 98.4 | 98.4, 98.1, 98.1 |
| `onsale`, 2,000 starts on 60 hosts; the same commits | 100, 98.55, 100 | 98.75, 98.15, 99.5 |
| The same; fded3147 against 3105869e, which has no other changes on that path | 92.05, 100, 99.9, 100 | 99.55, 99.85, 100, 100 |

The first is too small for a second wave, and its reruns' p99 stayed at 3.1 s. The second row looked worse, so the third isolates these changes. There the runs with more 503s are roughly those whose processors waited longer for their host. A small cost is not ruled out.
