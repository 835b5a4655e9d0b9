# A drain said "can be stopped" too early

**Found by** independent testers (models) of the stores, the clients and the operator's tools.

**How it showed.** A drained host still held results that a store short of space had not saved, so 16 of 20 finished handlers ran
again. A drained gateway cut off all its open requests at SIGTERM.

**Cause.** The command waited only for a host's busy slots, which are freed before a result is sent. A gateway had no count at all, and
closed its connections at once.

**Fix.** The status asks each draining node what it still holds, and the command waits for that and prints it. A host counts its runs
until their outcomes are acknowledged.

A gateway counts the requests that began before its drain. Waiting for all requests would never end behind nginx, which reads no
`/healthz`, or with a client that rotates over fixed endpoints. So the later ones are covered at SIGTERM: a draining gateway closes
its port, sends GOAWAY, and keeps all its roles running until the last connection has ended. A node that is not draining stops at once, as before.

**Tests.** `TestDrainedGatewayAnswersEveryRequestBeforeItStops`, `TestShutdownAnswersOpenRequestsOfBothProtocols`,
`TestOutcomeThatNoStoreHasSavedCountsAsWork`. The three testers' cases pass.

**Cost.** A drained gateway can take 15 minutes to stop, so the systemd unit waits 16. A second signal ends it at once.
