# A cancelled run went on if its shard's leader failed

Found by an independent tester (a model). A store was killed or cut off during a cancellation, and 6 of 12 runs still wrote to the network 11 s after the acknowledgement.

**Cause.** Only the proposer's callback told the host, once. The next leader committed the entry and knew of no run.

**Fix.** [A host lists its runs](../cancellation-as-state.md) to each new leader and on each new stream. That also ends the run on a host that was out of reach, when it is reached again.

**Test.** `TestNewLeaderEndsARunWhoseCancellationWasLost`.
