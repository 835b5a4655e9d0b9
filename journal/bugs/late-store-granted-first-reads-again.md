# A store that ran late granted first reads again

`TestOriginGoalHoldsWhenTheBusiestServerIsKilled` failed twice with the race detector, on four cores that six other test processes shared: origin reads were 1.17x and 1.26x, against 1.1x. The first
had 590 first reads of 512 chunks.

A store asks the chunk's best-ranked store for its verdict, and uses a budget of its own if that is silent for 300 ms plus 60 waits in its run queue. A log of those calls showed timeouts after 2 to 5 s, some
with the answer already in the process. A call also waits behind other messages, which the 60 waits do not.

The store now waits four times its own lateness again, up to the 5 s that it gives a store known to be slow. A store that is on time still gives up after 300 ms.

| Copies of the test at once, on four cores | First reads of 512 chunks | Origin reads |
| --- | --- | --- |
| Before: 5, ten runs | 512 to 544, over 512 in eight | 1.02 to 1.09x |
| After: 6, twelve runs | 512 in all | 1.01 to 1.06x |

The test is unchanged.
