# A failed link between two stores

**Problem.** With the link between the catalog's leader and one other store dropping all packets, every group keeps its
quorum and its leader. The catalog must write a new version into every shard, and called each shard's leader directly. A
deploy was not acknowledged in 75 s, and meanwhile 15 of 60 new invocations ran the old version and 45 the new. Every other
call from a store's node to a leader had the same fault: collection's roots, concurrency tokens, the member view, and a
gateway on the same node.

| Option | Why not |
| --- | --- |
| Move leaderships to the store that reaches both | Exists only with three stores and one failed link, and puts all load on one store. |
| Let the gateway drive the propagation | Fixes deploys only, and a deploy must finish without its caller. |
| A relay method for each call, as the schedulers have for hosts | One more for each future call; streams need their own. |
| Redial every failed connection through a third node, Raft's too | The status would say fully replicated while the relay's failure stops two groups' quorums. |
| **The router watches a silent store through the others** | Chosen. |

A detour is an address, `relay/target`, so routes, gRPC connections and frame connections need no new code. The relay copies
bytes, and TLS is end to end. The router's rule that the highest term wins needed no change: the detour's announcement
appears when the direct one is withdrawn, and goes when that returns. Hosts take no detours, because 2,000 of them would ask
the live stores to dial a dead one.

**Result** (loopback, three network namespaces): the deploy that starts 3 s after the cut is acknowledged 5 s later, and 60 of
60 invocations run the new version. The remaining delay is the 4 s TCP timeout, or the stream's 7 s, plus 0.5 s.
