# The gateway of a zone that was cut off passed its health check for 2 s

**Found by** an independent tester (a model) of the core. ebdd70f1 has it too.

**How it showed.** With a store, a gateway and a host in each of three zones, one zone was cut off. Its gateway answered every submit with 503, and failed `/healthz` only after 1.9 to 2.3 s. Earlier checks had cut the gateway off from its own zone's store too.

**Cause.** Any answer of a store that claims a shard counts as proof that the gateway can serve. The zone's store kept its claims until Raft's check of the quorum, which takes 1 to 2 s.

| Option | Verdict |
| --- | --- |
| A shorter check of the quorum | A starved peer would end terms. |
| The store fails the gateway's ping | Its refusals of invocations count as answers too, and no ping is sent while those arrive. |
| **The store announces that it reaches no quorum** | Built. It keeps its terms and its routes, and only the health check ignores it. |

**Test.** `TestLeaderAnnouncesALostQuorumBeforeItsTermEnds`.

**Cost.** Two more announcements for each such fault. The store's failure timeout of 140 ms comes before the gateway's 250 ms, so the check fails after 0.35 to 0.42 s, which **is still over the promised 300 ms (open)**.
`TestGatewayBesideAStoreWithoutAQuorumIsCutOffWithinThePromise` is an expected failure. Failing at the announcement would meet it, and was not tried: one starved moment of all stores would then take every gateway out of its load balancer.
