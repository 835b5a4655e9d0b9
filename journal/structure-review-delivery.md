# Structure review of delivery, the catalog and backup

A model that had not written the code read `internal/delivery`, `internal/store/catalog`, `internal/backup` and the
gateway's deploy code, apart from tests, generated files and parts of the test helpers.

## Bugs

| Bug | Fix | Evidence |
| --- | --- | --- |
| An HTTP rollback without a version was repeated after a change of catalog leader, which undid it. Only the Go client named the version first. | The gateway names it. | By reading; no test. |
| A host crashed if a peer's goroutine had not run when its watchdog ended the stream. | The watchdog waits. | A test run on a starved machine; unit test. |
| A backup or collection waited 20 s for each chunk that a silent store ranks first for. | That store is asked last for a minute. | By reading; no test. |
| A backup missed the chunks of a version that was deployed during the chunk copy and deleted during the state copy. | Roots are listed just before the state too. | By reading; no test. |
| Parallel uploads of one chunk each appended a copy. | The check and the append share a lock. | By reading. |
| A deploy that failed after its build left its intent open, which delayed collection for an hour. | Every failure aborts it. | By reading; no test. |
| Read counts were not saved again after a failed save, and were synced every 5 s on the Raft log's disk. | Retried, and saved every minute. | By reading; not measured. |

## Structure

- Backup and collection each listed the roots and kept a set of chunks. They share `origin.ListRoots` and
  `manifest.ChunkSet`, so a backup no longer walks every version twice.
- Files with several jobs were split: `origin` gained `quorum`, `scrub`, `batch`, `client`, `importer` and
  `replicasource`; `swarm` gained `fetch`; `chunklog` gained `corrupt`; the gateway gained `build`.
- Removed: the wrappers `cache.Corrupt`, `joinLocked` and `followOtherStores`. No exported function was unused.
- The catalog, `tree` and the cache's eviction needed no change.

## Left

- A learned working set is uploaded without a deploy intent. With an S3 origin, a sweep between its upload and its
  commit can delete a pack that only a deleted version had. Hosts skip such a set, but a backup fails on it.
- The catalog keeps a row for every node name that ever registered.
- A backup and a deploy can still overlap so that a version is deployed and deleted within the state copy.
