# A killed verifier left data in images that the next start discarded

**Found by** an independent tester (a model) of the runtimes and the verifier.

**Symptom.** `burst verify --dir` got SIGHUP during a power loss. The nodes went on serving from their images. After `cluster down` and `up`, 5 of 5 acknowledged IDs ran
again and returned other results. All stores had rolled back together, so none noticed.

**Cause.** Only the verifier's memory knew that a node's data was in `DATA.ext4`. Every other process started the node on the stale directory.

**Fix.** The image is the record. It gets its name only once it is complete, and is removed only once its copy is synced. Every start outside a volume, `down`, a wipe and a
corruption first move the data of an image back (`lockNodeData`), and fail if they cannot. The verifier holds a lock on the node while it uses the image, so a start from another
process is refused meanwhile. `cp` now dies with its parent. An interrupted verifier says that it has not undone its fault.

| Rejected, on paper | Why |
| --- | --- |
| Handle SIGHUP | SIGKILL, a second interrupt and a crash would still lose the data. |
| Kill the nodes with the verifier | Results acknowledged during the fault would still be in the image alone. |

**Tests.** `TestStartUsesTheDataOfAnAbandonedVolume` covers five states in which the verifier can die. It, `TestStartFailsWhileTheVolumeIsAttachedOrUnreadable` and
`TestDownAndWipeRemoveAnAbandonedVolume` fail without the fix.

**Cost.** One `syncfs` for each move back. A node whose verifier died during `fill-disk` has a full disk until its restart.
