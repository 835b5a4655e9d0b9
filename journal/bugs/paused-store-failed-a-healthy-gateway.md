# A paused store made a healthy gateway fail its health check

**Found by** an independent tester (a model): in 7 of 20 pauses of 11 s, one of the two remaining gateways answered 503 for up to 3 s. Before [the longer window](pausing-gateway-stayed-healthy.md) it was 1 of 16.

**Cause.** Both gateways count their probes to the paused store as late, and forget them at different times. For a moment, the later one had many and its only peer none.

**Fix.** A gateway fails only after a further late probe that follows the comparison in which its peers were timely. A slow gateway leaves its load balancer a second later.

**Test.** `TestGatewayStaysHealthyIfAPeerRecoversFirstFromACommonDelay`.

**What remains.** The tester's script showed it in 1 of 3 runs afterwards, against 4 of 5, with three clusters on eight busy cores. One stray late probe is enough there, by reading. Half of the gateways always pass.
