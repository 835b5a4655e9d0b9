# The repair of chunks made most submits get 503 on slow links

Found by an independent tester (a model) of the operator's tools.

## How it showed

Four stores with `--link-mbit 20` held a version of 100 MB and took about 20 small events a second. During one `burst drain`, 175 of
221 and 183 of 218 submits got 503, each after 37 ms: "the shard's leader did not decide before the deadline". Nothing was lost.

## Cause

Raft's messages share a store's link with repair, and one chunk occupies a link of 20 Mbit/s for 26 ms.

- A sender waited for the tokens of 32 chunks, and then wrote all 2 MB at once. The pacing bounded the mean rate, not the queue.
- Several senders wrote to one receiver, each at its own full rate.
- The audit's recovery read eight chunks at a time without any pacing.

## Fix

The store that lacks chunks reads them, one in each message. A repairer only names them (`PullReplicas`). All repair and recovery of a
store share one `repairPacer`: at most half of the link in each direction, and no more chunks requested than the link carries in 5 ms,
but at least one. A read from a silent store gives up its slot after a second. The chunks of a batch that fails are kept, so a repair advances
however slow the link is. Pacing the senders more strictly was not tried: their chunks would still collide at the receiver.

## Test

`TestRepairFromSeveralSendersLeavesHalfOfTheReceiversLink`. In the tester's case, 4 of 580 submits now got 503, and 2 of 149 after the drain
had ended (one run, on four cores of a busy machine).

## Cost

That drain took 32 s instead of 18 s. A repair needs a connection from the receiver to the sender, and two more calls in node protocol 6.
Without `--link-mbit` nothing is paced, as before.
