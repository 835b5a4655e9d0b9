# One silent connection delayed a node's exit by two minutes

**Found by** a developer (a model), whose experiment with dropped packets took 30 s to clean up.

**Symptom.** With one TCP connection to the node port that sent nothing, a node exited 119 s after SIGTERM.

**Cause.** gRPC's `Stop` waits for handshakes, and gives each 120 s. A port check or a node that pauses while it connects is enough.

**Fix.** Closing the endpoint closes the connections whose TLS handshake is unfinished. The same node then exited at once. The fix costs nothing.

**Test.** `TestCloseDoesNotWaitForAnUnfinishedHandshake`, which failed without the fix.
