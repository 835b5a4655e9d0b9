# Stores that left and joined again during a deploy lost its chunks

**Found by** a developer (a model) who followed a lead of an independent tester (a model) about [the check of a deploy's stores](drain-during-a-deploy-lost-chunks.md).

**Symptom.** Three of six stores were drained while a deploy ran its warm-up event. They were killed once they had left the list, and started again with empty data directories
when `burst drain` had returned. The deploy exited 0, and the status reported missing chunks. In two runs the one invocation succeeded, and in a third it had no result after 60 s.

**Cause.** The host and the catalog compared lists of names at two instants. Equal lists did not show that the listed stores had acknowledged the chunks:

1. A store can leave and join again under its name, without its chunks.
2. The store that coordinates a batch chose the replicas from its own list, which can be older than the host's. This was the lead.
3. Stores can join, take a batch and leave between the two instants.

Only tests show the last two. A store's list is that of the newest announcement that reaches it, so it is rarely stale for long.

**Fix.** Every acknowledgement holds for the list that the deploy commits with.

1. The directory records the version in which a store became a member again. Lists are compared by name and that version (`wire.ListMemberKeys`).
2. `Retain` and `Upload` carry the host's list. A store with another list answers Unavailable, and the host repeats the call.
3. A host that has used another list for any call confirms all chunks again.

| Not chosen | Why |
| --- | --- |
| Compare the directory's version | The catalog could not tell one store's change, which is harmless, from that of two. |
| The coordinator uses the host's list | A host that still lists a sole store would get an acknowledgement for one copy. |

On real processes, with 60 MB of state and links of 100 Mbit/s:

| Case | Before | After |
| --- | --- | --- |
| The stores join again during the warm-up | Chunks missing, 2 of 2 runs | Complete, 2 of 2 |
| They join again while the gateway is paused before the commit | Chunks missing, 1 of 1 | 409, 1 of 1 |
| They do not join again | Complete, 1 of 1 | Not run |
| They run until `burst drain` returns | Complete, 1 of 1 | Not run |

Two earlier schedules for the paused gateway showed no loss with either build, probably because the build ended or was repeated after the list had changed.

**Tests.** `TestChunksAreUploadedAgainAfterTheirStoresHaveJoinedAgain`, `TestCommitIsRefusedIfRemovedStoresHaveJoinedAgain`, `TestSimulationOfAStoreThatJoinsAgainAnnouncesANewMemberKey`,
`TestStoreWithAnotherListAcknowledgesNoChunk` and `TestChunksAreUploadedAgainAfterTheListHasChangedBack`.

**Cost.** A field in the directory, in the announcement and in both requests. A batch that meets a change of the list is repeated after about 100 ms. A store that was replaced
after 2 minutes and returns with its disk also counts as having left.

The time between the check and the commit was [closed later](deploy-committed-after-the-audit.md).
