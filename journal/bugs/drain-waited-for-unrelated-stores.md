# The drain of a gateway or scheduler waited for a store that was down

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one of three stores down, the drain of an idle gateway or scheduler failed at its `--timeout`.

**Cause.** The command ignored the cluster's problems only for a node whose sole role was host when the command began.

**Fix.** Each poll decides from its own status. The problems matter if the node is or was a store, is not listed, is a host without a
session, or is a scheduler while any host has no session.

**Rejected.** Deciding by the roles at the command's start. A store loses its role before its chunks are copied, so a drain that is
repeated after a timeout would return too early. It already did for a node with the roles store and host. `supported_version` comes from the
store directory, which keeps removed stores, so it identifies them without a new field.

**Tests.** `TestDrainReturnsExactlyWhenTheNodeCanBeStopped`, `TestGatewayAndSchedulerDrainWhileAStoreIsDown`,
`TestRepeatedDrainOfAFormerStoreWaitsForReplication`.

**Cost.** None. The drain of a node that has already left still waits for the problems, because the status does not say whether it was a store.
