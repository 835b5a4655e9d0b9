# One damaged payload of an uncommitted entry stopped its shard

Found by an independent tester (a model). All stores lost power while large events arrived, and the last one returned with damaged payload files. A third of the saved results got 503 for good. With an empty disk in its place, all was well.

**Cause.** That store alone had the entry, so its log was the floor, and only it could lead. No follower could append the entry without its payload. Nothing repaired or reported a payload that only the log named.

| Option | Verdict |
| --- | --- |
| Treat the database as damaged at the start | One bad file would rebuild the whole store, although the others can usually supply it. Two such stores would lose a quorum. |
| Cut the log at the start, as if the disk were rolled back | The saved commit index lags, so two stores with different bad files could both drop acknowledged entries. |
| Let followers append without the payload | It would commit a result that nobody can read, which its host would otherwise send again. |
| **Drop the entries once every other voter has shown that it lacks both the payload and the entry** | Chosen. No quorum can have had them. |

The collection now also repairs the payloads of uncommitted entries. The replica recovers again after the drop, and the others lower their floors at their next poll.

**Test.** `TestDamagedPayloadOfAnEntryThatOnlyOneReplicaHasBlocksNothing`.
