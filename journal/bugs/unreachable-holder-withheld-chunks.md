# One host that its peers could not reach made chunks unfetchable for all

Found by an independent tester (a model). A firewall dropped other hosts' connections to one host, which kept its lease. For a chunk that the origin had sent twice, healthy hosts were redirected to it
for ever, and invocations saved `Platform.AttemptsExhausted`.

**Cause.** A third read needs every holder lost, and a reader calls a holder lost only after it has left the cluster.

| Option | Verdict |
| --- | --- |
| A third read after some seconds of silence | Congested readers would break the origin's bound, which no timeout may decide. |
| **The store reads the chunk from the holder, and passes it on** | Chosen. It costs no read of the origin. |

If the store cannot even open a TCP connection to the holder, or that lacks the chunk and is not fetching it, the holder counts as lost. A paused or starved host still accepts connections, so its lease decides as before.

**Not done.** The status does not name a host that its peers cannot reach.

**Test.** `TestChunksOfAHolderThatNoPeerReachesAreStillFetched`.
