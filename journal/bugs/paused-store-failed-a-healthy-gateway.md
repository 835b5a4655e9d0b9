# A paused store made a healthy gateway fail its health check

**Found by** an independent tester (a model): in 7 of 20 pauses of 11 s, one of the two remaining gateways answered 503 for up to 3 s. Before [the longer window](pausing-gateway-stayed-healthy.md) it was 1 of 16.

**Cause.** Both gateways count their probes to the paused store as late, and forget them at different times. For a moment, the later one had many and its only peer none.

**First try.** A gateway failed only after a further late probe that followed its peers' recovery. The tester's script still showed the bug in 1 of 3 runs, against 4 of 5: one stray late probe was enough.

**Fix.** A recovery resets only the count by which a gateway judges itself. Its peers and `burst_gateway_late_probes` get that of the whole window.

The script then passed 3 of 3.

**Cost.** After all gateways were late, one that stays slow leaves its load balancer up to 15 s later.

**Test.** `TestPeerThatRecoversFirstFromAPausedStoreFailsNoOtherGateway`.
