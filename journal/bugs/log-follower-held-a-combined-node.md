# A follower of logs held a stopping node for up to 16 minutes

Found by an independent tester (a model), with a node that was gateway and host.

**Cause.** SIGTERM drains only the host's member. The node then waited for its open requests, while the follower's stream looked only at the gateway's member.

**Fix.** The stream also ends on the member that the node looks at.

**Test.** `TestFollowerOfLogsDoesNotHoldANodeThatIsGatewayAndHost`.
