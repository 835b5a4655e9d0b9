# A drain took unknown membership for a node without work

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** When the gateway that it polled was restarted, `burst drain HOST` printed "can be stopped" in 2 or 3 of 100 runs,
although the host ran invocations.

**Cause.** A gateway's first status had only the stores, `membership_unknown` and no problem. The command took a node that is not
listed for one that has left. `burst bench` took the same status for a cluster without slots, `burst verify` had no hosts' limits to
check, and `burst doctor` advised more nodes.

**Fix.** The status waits up to 500 ms for the first membership view. Without one it has a problem, for which earlier command lines
wait too, and which `burst doctor` prints. The drain also reads the flag itself, for earlier gateways. `bench` and `verify` refuse to start.

**Tests.** `TestDrainReturnsExactlyWhenTheNodeCanBeStopped`, `TestGatewayThatStartsWithoutAQuorumReportsUnknownMembers`.

**Cost.** On a gateway without a view, the stores have 1.5 s instead of 2 s to answer a status request.
