# A drain said "can be stopped" for an absent gateway with an open request

**Found by** an independent tester (a model) of the clients.

**Symptom.** A draining gateway was cut off or paused for 12 s, and the drain returned while an earlier request was open.

**Cause.** `waitDrained` read only `Status.Nodes`, which a gateway leaves when its lease ends.

**Fix.** The command waits for a gateway whose last answer reported work, until it returns or is forgotten. One that has never answered the command cannot
be told from a dead one, whose drain must end. Then the command says that its open requests are unknown.

**Cost.** The drain of a gateway that dies with a request open waits for its restart, `burst forget` or `--timeout`.

**Test.** `TestDrainWaitsForAGatewayThatGoesDownWithARequest`.
