# A gateway that paused for a third of the time stayed in its load balancer

**Found** in [a model of machines that pause](../slow-machines.md). Such a gateway makes 7% of its decisions late, but has only 8 late pings of 50, and the check needed 15.

**Cause.** Fifty pings cannot tell a sixth from chance: a lower threshold would have failed healthy gateways.

**Fix.** The same 15 late pings now count over 150, and most other gateways must still have an eighth as many at most. So a heavy fault is found as soon as before, and a fleet of slow gateways keeps at least half.
A longer window alone would delay the recovery, and let an incident that all gateways have shared hide a slow one for 15 s. A gateway therefore forgets its late pings once a run of timely ones has a chance below 1 in 20,000 at their recent rate.

| Rule for forgetting; simulated for 20 minutes | Time for which one of two equally slow gateways failed |
| --- | --- |
| After seven times the spacing of the late pings | 0.75%, at a sixth late |
| By the chance, from 5 late pings | 0.5%, at 6% late |
| **By the chance, from 10** | 0.08% at most, from 3 to 50% late |

In that simulation, a gateway with a sixth of its pings late fails for 95% of the time, and one with 3% never.
On separate processes, one of three gateways was stopped for 20 to 80 ms at a time, 30% in all, for 45 s. It had passed throughout. It now failed from the 15th second until 6 s after the end, and the others never (one run each).

**Cost.** `burst_gateway_late_probes` counts to 150. During an upgrade a new gateway compares that with an old one's count of 50, which leaves the rule on half of them true.

**Tests.** `TestGatewayThatPausesForAThirdOfTheTimeFailsItsHealthCheck` was an expected failure. `TestOnlyAMinorityOfMuchLaterGatewaysLeavesTheLoadBalancer` is the simulation.
