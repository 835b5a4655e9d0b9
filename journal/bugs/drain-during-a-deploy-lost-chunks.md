# Store drains during a deploy lost its chunks

**Found by** an independent tester (a model) of the stores. Three stores were drained at once while a deploy had uploaded its snapshot and still ran its
warm-up event. The removed stores were paused, and stopped when `burst drain` allowed it. The deploy exited 0, and its invocations saved `Platform.AttemptsExhausted`.

**Cause.** A drain waits for the chunks of the catalog's versions. A deploy trusted acknowledgements from stores that had left since.

**Fix.** A version is committed only for a list of stores on which its chunks were confirmed.

- If the list has changed since the upload began, the host uploads from its spool what the current stores lack (`Uploader.ConfirmChunks`). It reports that list.
- The catalog's leader refuses the commit if two stores of that list have left, because two copies acknowledge an upload. This covers a host with an old list
  and a gateway that is paused before the commit. After the commit, the drain's audit covers the version.

| Not chosen | Why |
| --- | --- |
| No evacuation mark while an older intent is open | A killed gateway leaves its intent open for an hour, which would block every drain. |
| Only the refusal | Deploys that the host can complete would fail. |

**A wrong guess.** With a pause of 8 or 15 s, the unfixed build no longer lost the version, because the drains now outlasted the pause. That was no fix: it lost the version
with a pause of 40 s, and with SIGKILL in place of the pause. The fixed build kept it in both cases (one run each, 100 MB of state, 100 Mbit/s links).

**Tests.** `TestChunksAreUploadedAgainAfterTheirStoresHaveLeft` and `TestCommitIsRefusedIfRemovedStoresMayHoldEveryCopy`.

**Cost.** One field in the build's response and in the commit. A deploy during which the list changes asks for every chunk once more. Hosts of earlier releases report
no list and get no check.

The comparison of lists had [three gaps](rejoined-stores-lost-a-deploy.md).
