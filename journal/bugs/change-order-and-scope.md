# Changes that escaped their ID or their order

**Found by** independent testers (models) of the guards and of the known issues.

**How it showed.** An update that turned a URL off under the change ID of an earlier update got 201, and the URL stayed public.
A rollback without an ID that waited in a gateway through a pause of 1 s undid a later change. Two more cases, a scoped token that
regained a callee by a rollback and one that expired others' IDs, had been fixed before and pass.

**Cause.** A deploy's description named only the function. A request without an ID gets one when its gateway reads it, and the
gateway noticed only pauses that ended its lease.

**Fix.** The catalog saves a hash of the settings and the bundle with a change's answer. It is no part of the description, which
appears in errors and would let secrets be guessed.

A gateway notices its own pauses, and a slow answer of the catalog. If a request without an ID may have waited over 250 ms, its
ID carries the earliest time of its arrival, and the catalog refuses it if its subject's last change was requested after that.
Refusing every delayed request would fail plain clients on any busy machine. Comparing times for every request would make their
changes depend on the clocks all the time.

A second tester (a model) found two faults in the fix. A deploy whose directory changed between two tries got a 400 although it had taken
effect; the client now sends a random ID that stands for the bundle (`TestRepeatOfADeployGetsItsAnswerAfterThePackageHasChanged`). And
changes that were sent one after another just after a pause got 409; for a small HTTP/1 request, the gateway now asks the kernel when it arrived.
Using only that time let through a request that had arrived late in a pause, so any request from before a pause's end counts as delayed.

**What remains.** A request that a proxy delays is indistinguishable from a new one, so that case still fails, as does a delay
below 250 ms. A change ID prevents both.

**Tests.** `TestChangeIDOfOneUpdateCannotAcknowledgeAnother`, `TestChangeThatWasDelayedInItsGatewayYieldsToALaterOne`,
`TestRequestsAfterAPauseMayHaveArrivedAtItsStart`, `TestChangeWithoutAnIDInAPausedGatewayUndoesNoLaterOne`. The case of the reused ID passes.

**Cost.** A repeated deploy uploads its bundle again before it gets the saved answer. In the half second after a pause, the second of
two changes without IDs can get a 409 although it was in order, if it is large or sent over HTTP/2.

**Rollbacks without an ID.** A rollback is relative, so a delayed one undid a deploy that its sender had never seen. It now needs an ID or `expected_version`, which the catalog checks at the
commit point. An update of settings alone keeps the version, so after one only an ID is accepted. A version that is replaced and then made current again still matches.
A deploy, update, deletion, drain or prewarm without an ID can be delayed too. Each names the state that it asks for, and refusing them would break every plain HTTP client, so they remain a stated limit.
